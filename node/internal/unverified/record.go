// Package unverified records what join has put in a home on an RPC server's word alone, so that the node never takes it for the operator's.
package unverified

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// anyGenesis stands for a hash that has been lost.
const anyGenesis = "any"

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

// Read returns the zero record if the home has none. After damage it doubts any genesis file, until the operator removes the record.
func Read(config *cmtconfig.Config) (Record, error) {
	record, err := checkedjson.ReadFile[Record](Path(config))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Record{}, nil
	case errors.Is(err, checkedjson.ErrDamaged):
		return Record{Genesis: anyGenesis}, nil
	}
	return record, err
}

func note(config *cmtconfig.Config, edit func(*Record)) error {
	record, err := Read(config)
	if err != nil {
		return err
	}
	edit(&record)
	return checkedjson.WriteFile(Path(config), record)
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

// WasDamaged reports whether it no longer says which genesis file was fetched.
func (r Record) WasDamaged() bool { return r.Genesis == anyGenesis }

// HasGenesis reports whether the home's genesis file is still the one that was fetched.
func (r Record) HasGenesis(config *cmtconfig.Config) (bool, error) {
	if r.Genesis == "" || r.WasDamaged() {
		return r.WasDamaged(), nil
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
