package mempool

import (
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool/custody"
)

// A Listing shows what waits for a block.
type Listing interface {
	Holds(key cmttypes.TxKey) bool
	// ReapMaxTxs returns the oldest, or all for a negative limit.
	ReapMaxTxs(limit int) cmttypes.Txs
}

// Blocks have shown that they want none of what is left, once they have taken none for so long, and for so many.
const unwantedAfter, unwantedBlocks = time.Minute, 100

// Drain holds an old validator back until the transactions that it had when the chain released it have left its mempool,
// committed or found invalid. Nothing would end the wait for those that are too cheap for the new set, so it excuses them.
// [Front.Drained] still waits for any that has had code 0.
type Drain struct {
	// Met is that of [Prices].
	Met func(cmttypes.Tx) bool

	released bool
	left     []Offer
	// moved is when the last left.
	moved custody.Moment
}

// Update is to be called after each block, with whether the chain has released the validator.
func (d *Drain) Update(released bool, height int64, waiting Listing) (mayLeave bool) {
	before := len(d.left)
	switch {
	case !released:
		d.left = nil
	case !d.released:
		for _, tx := range waiting.ReapMaxTxs(-1) {
			d.left = append(d.left, Offer{Tx: tx, Key: tx.Key()})
		}
	default:
		d.left = slices.DeleteFunc(d.left, func(o Offer) bool { return !waiting.Holds(o.Key) })
	}
	if len(d.left) != before {
		d.moved = custody.Moment{Time: time.Now(), Height: height}
	} else if time.Since(d.moved.Time) >= unwantedAfter && height-d.moved.Height >= unwantedBlocks {
		d.left = slices.DeleteFunc(d.left, func(o Offer) bool { return !d.Met(o.Tx) })
	}
	d.released = released
	return released && len(d.left) == 0
}
