package statesync

import (
	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
	"example.org/changeover/node/internal/home"
)

// means are ways to the tip that only a node which is starting can take.
type means string

const (
	byBlockSync  means = "block-sync"
	byChangesets means = "changesets"
	byAnyMeans   means = "any" // of a node whose peers have pruned its next block
)

const intentFile = "intent.json"

// An intent is what a running node asks of its next start. It only saves time: a node that has lost one comes to the same again.
type intent struct {
	Chain  string `json:"chain_id"`
	Means  means  `json:"means"`
	Height int64  `json:"height"` // the node's own
	// Proven is a height that the chain has reached. A node that is slow might otherwise leave
	// block sync before the proof has come again, and so restart over and over.
	Proven int64 `json:"proven"`
	// Refusal is why the binary has failed the next block, and Planned the height of any upgrade that was pending then.
	Refusal string `json:"refusal,omitempty"`
	Planned int64  `json:"planned,omitempty"`
	// UpgradeCount is the state's. A later state with another has had that upgrade.
	UpgradeCount []byte `json:"upgrade_count,omitempty"`

	// Unmended puts off the next repair, after one that got no state.
	Unmended bool `json:"unmended,omitempty"`
}

func (i intent) save(h *home.Home) error {
	return checkedjson.WriteFile(h.Data.Path(intentFile), i)
}

// takeIntent removes it too, so that a skip which kills the node is not tried at every start.
func takeIntent(h *home.Home) (taken intent, _ error) {
	if !h.Data.Has(intentFile) {
		return intent{}, nil
	}
	if taken, _ = checkedjson.ReadFile[intent](h.Data.Path(intentFile)); taken.Chain != h.Genesis.ChainID {
		taken = intent{}
	}
	return taken, durable.Remove(h.Data.Path(intentFile))
}
