package mempool

import (
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
)

// A Listing shows what waits for a block.
type Listing interface {
	Holds(key cmttypes.TxKey) bool
	// ReapMaxTxs returns the oldest, or all for a negative limit.
	ReapMaxTxs(limit int) cmttypes.Txs
}

// Drain holds an old validator back until the transactions that it had
// when the chain released it have left its mempool, committed or found invalid.
type Drain struct {
	released bool
	owed     []cmttypes.TxKey
}

// Update is to be called after each block, with whether the chain has released the validator.
func (d *Drain) Update(released bool, waiting Listing) (mayLeave bool) {
	switch {
	case !released:
		d.owed = nil
	case !d.released:
		for _, tx := range waiting.ReapMaxTxs(-1) {
			d.owed = append(d.owed, tx.Key())
		}
	default:
		d.owed = slices.DeleteFunc(d.owed, func(key cmttypes.TxKey) bool { return !waiting.Holds(key) })
	}
	d.released = released
	return released && len(d.owed) == 0
}
