// Package anchor keeps a block that the node knows to be the chain's. It lies with the configuration,
// so that it outlives the data: a node on an old or empty disk can fetch state by it, and knows from
// it that it is behind, whatever its peers say.
package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/light"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// Anchor is what the file holds.
type Anchor struct {
	ChainID string            `json:"chain_id"`
	Height  int64             `json:"height"`
	Hash    cmtbytes.HexBytes `json:"hash"`
	// Upgraded is the height of a software upgrade that the chain has had, or 0. No one binary can execute the blocks on both sides of it.
	Upgraded int64 `json:"upgraded,omitempty"`
	// Configured is the trust_hash that config.toml had while the node followed this chain.
	Configured string `json:"configured,omitempty"`
}

// File is where one home keeps its anchor for one chain.
type File struct {
	Config  *cmtconfig.Config
	ChainID string
}

const fileName = "trust_anchor.json"

// Path is beside the genesis file, or with the data if that folder is read-only.
func (f File) Path() string {
	folder := filepath.Dir(f.Config.GenesisFile())
	if _, err := os.Stat(folder); err == nil && !durable.Writable(folder) {
		folder = f.Config.DBDir()
	}
	return filepath.Join(folder, fileName)
}

// Read returns the zero anchor if the home has none for this chain.
func (f File) Read() Anchor {
	if own := OfAnyChain(f.Config); own.ChainID == f.ChainID {
		return own
	}
	return Anchor{}
}

// OfAnyChain is for a home that has lost its genesis file.
func OfAnyChain(config *cmtconfig.Config) Anchor {
	own, err := checkedjson.ReadFile[Anchor](File{Config: config}.Path()) // see Check
	if errors.Is(err, fs.ErrNotExist) {
		own, _ = checkedjson.ReadFile[Anchor](filepath.Join(filepath.Dir(config.GenesisFile()), fileName)) // which may have been writable before
	}
	return own
}

// Check says why a file that is there counts as none. The next block replaces it.
func (f File) Check() error {
	if _, err := checkedjson.ReadFile[Anchor](f.Path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Save replaces the anchor.
func (f File) Save(height int64, hash []byte) error { return f.SaveUpgraded(height, hash, 0) }

// SaveUpgraded also notes an upgrade, unless a later one is known.
func (f File) SaveUpgraded(height int64, hash []byte, upgraded int64) error {
	return checkedjson.WriteFile(f.Path(), Anchor{ChainID: f.ChainID, Height: height, Hash: hash, Upgraded: max(upgraded, f.Read().Upgraded), Configured: f.Config.StateSync.TrustHash})
}

// TrustsFormerChain reports whether config.toml's trusted block is one that the node has used on a chain with another id.
func (f File) TrustsFormerChain() bool {
	former := OfAnyChain(f.Config)
	return former.ChainID != f.ChainID && former.Configured != "" && former.Configured == f.Config.StateSync.TrustHash
}

// IsFresh reports whether the node has lately followed the chain, and so needs nobody else's word.
func (f File) IsFresh() bool {
	file, err := os.Stat(f.Path())
	return err == nil && time.Since(file.ModTime()) < f.Config.StateSync.TrustPeriod/2
}

// RootOfTrust returns the later of the node's own anchor and the one in config.toml.
func (f File) RootOfTrust() (light.TrustOptions, error) {
	settings := f.Config.StateSync
	if len(settings.RPCServers) < 2 {
		return light.TrustOptions{}, errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	best := Anchor{Height: settings.TrustHeight}
	if err := best.Hash.UnmarshalJSON(fmt.Appendf(nil, "%q", settings.TrustHash)); err != nil {
		return light.TrustOptions{}, fmt.Errorf("config.toml, [statesync]: trust_hash: %w", err)
	}
	if own := f.Read(); own.Height > best.Height {
		best = own
	}
	trust := light.TrustOptions{Period: settings.TrustPeriod, Height: best.Height, Hash: best.Hash}
	if err := trust.ValidateBasic(); err != nil {
		return light.TrustOptions{}, fmt.Errorf("no trusted block is known: %w", err)
	}
	return trust, nil
}
