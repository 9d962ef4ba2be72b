package mempool

import (
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// A Listing shows what waits for a block.
type Listing interface {
	Holds(key cmttypes.TxKey) bool
	// ReapMaxTxs returns the oldest, or all for a negative limit.
	ReapMaxTxs(limit int) cmttypes.Txs
}

// Blocks have shown that they want none of what is left, once they have taken none for so long, and for so many.
const unwantedAfter, unwantedBlocks = time.Minute, 100

// A moment is a time by the node's steady clock, and its last block then.
type moment struct {
	time   time.Time
	height int64
}

// isOlderThan needs both, since a stall shows nothing, and nor does a burst of quick blocks.
func (m moment) isOlderThan(age time.Duration, blocks, height int64) bool {
	return time.Since(m.time) >= age && height-m.height >= blocks
}

// Drain holds an old validator back until the transactions that it had when the chain released it have left its mempool,
// committed or found invalid. Nothing would end the wait for those that the new set will not take, so it excuses them.
type Drain struct {
	released bool
	left     []cmttypes.TxKey
	// moved is when the last left.
	moved moment
}

// Update is to be called after each block, with whether the chain has released the validator.
func (d *Drain) Update(released bool, height int64, waiting Listing) (mayLeave bool) {
	before := len(d.left)
	switch {
	case !released:
		d.left = nil
	case !d.released:
		for _, tx := range waiting.ReapMaxTxs(-1) {
			d.left = append(d.left, tx.Key())
		}
	default:
		d.left = slices.DeleteFunc(d.left, func(key cmttypes.TxKey) bool { return !waiting.Holds(key) })
	}
	if len(d.left) != before {
		d.moved = moment{time.Now(), height}
	} else if d.moved.isOlderThan(unwantedAfter, unwantedBlocks, height) {
		d.left = nil
	}
	d.released = released
	return released && len(d.left) == 0
}
