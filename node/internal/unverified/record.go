// Package unverified records what join has put in a home on an RPC server's word alone, so that the node never takes it for the operator's.
package unverified

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/durable"
)

// Record is what the file holds.
type Record struct {
	// Genesis is the SHA-256 of the genesis file that was fetched.
	Genesis string `json:"genesis,omitempty"`
	// Peers are the nodes that the servers named as their own, with commas between.
	Peers string `json:"peer,omitempty"`
}

// Path is beside the genesis file.
func Path(config *cmtconfig.Config) string {
	return filepath.Join(filepath.Dir(config.GenesisFile()), "hearsay.json")
}

// Read returns the zero record if the home has none.
func Read(config *cmtconfig.Config) (record Record, _ error) {
	text, err := os.ReadFile(Path(config))
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	} else if err != nil {
		return record, err
	}
	if err := json.Unmarshal(text, &record); err != nil {
		return record, fmt.Errorf("%s: %w: remove it and the genesis file, and run join", Path(config), err)
	}
	return record, nil
}

func note(config *cmtconfig.Config, edit func(*Record)) error {
	record, err := Read(config)
	if err != nil {
		return err
	}
	edit(&record)
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.WriteFile(Path(config), text)
}

// SaveGenesis writes a fetched genesis file, after the record that says where it is from.
func SaveGenesis(config *cmtconfig.Config, text []byte) error {
	hash := sha256.Sum256(text)
	if err := note(config, func(r *Record) { r.Genesis = hex.EncodeToString(hash[:]) }); err != nil {
		return err
	}
	return durable.WriteFile(config.GenesisFile(), text)
}

// SavePeers notes the servers' own nodes.
func SavePeers(config *cmtconfig.Config, peers []string) error {
	return note(config, func(r *Record) { r.Peers = strings.Join(peers, ",") })
}

// HasGenesis reports whether the home's genesis file is still the one that was fetched.
func (r Record) HasGenesis(config *cmtconfig.Config) (bool, error) {
	if r.Genesis == "" {
		return false, nil
	}
	file, err := os.Open(config.GenesisFile())
	if err != nil {
		return false, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return r.Genesis == hex.EncodeToString(hash.Sum(nil)), err
}

// PeersToKeep returns the servers' nodes for as long as the operator leaves them among the seeds. They are dialled like
// persistent peers, since CometBFT turns to seeds only now and then, and never with pex off. They are still strangers.
func (r Record) PeersToKeep(config *cmtconfig.P2PConfig) string {
	seeds := commas.Split(config.Seeds)
	return strings.Join(slices.DeleteFunc(commas.Split(r.Peers), func(peer string) bool { return !slices.Contains(seeds, peer) }), ",")
}
