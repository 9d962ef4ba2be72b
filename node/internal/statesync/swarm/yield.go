package swarm

import (
	"slices"
	"time"
)

const (
	// A block is slow if it takes a fifth longer than the last usualBlocks did for nine tenths of their time, once leastUsual are known.
	usualBlocks, leastUsual = 100, 10
	// leastShare keeps a busy chain's nodes from never getting their state.
	leastShare = 0.25
	shareStep  = 0.125
	// servingBytes in one block are enough to have slowed it.
	servingBytes = 1 << 20
	// stallAfter is how much longer than usual a block may take before it is a stall, which only others' joining may end.
	stallAfter = 8 * time.Second
)

// yield decides what share of its allowance a validator spends on chunks. It compares the blocks that are made
// while it serves with those before. The zero value is ready for use.
type yield struct {
	height    int64
	committed time.Time
	served    int64

	usual   []time.Duration
	wasSlow bool
	held    float64 // the share that is held back
}

// share is to be told often of the last block, and of all the bytes served so far.
func (y *yield) share(height int64, committed time.Time, served int64, now time.Time) float64 {
	if height != y.height {
		if blocks := height - y.height; blocks > 0 && !y.committed.IsZero() {
			y.note(committed.Sub(y.committed)/time.Duration(blocks), served-y.served >= servingBytes)
		}
		y.height, y.committed, y.served = height, committed, served
	}
	if y.held > 0 && now.Sub(committed) > y.slow()+stallAfter {
		y.held = 0
	}
	return 1 - y.held
}

// note waits for a second slow block, since one may only have had an absent proposer. Blocks that stay
// slow at the least share are not slow for the serving, and so they become what is usual.
func (y *yield) note(took time.Duration, serving bool) {
	slow := serving && len(y.usual) >= leastUsual && took > y.slow()
	if (!serving || 1-y.held <= leastShare) && took < stallAfter+y.slow() {
		y.usual = append(y.usual[max(0, len(y.usual)+1-usualBlocks):], took)
	}
	switch {
	case slow && y.wasSlow:
		y.held = 1 - max(leastShare, (1-y.held)/2)
	case !slow:
		y.held = max(0, y.held-shareStep)
	}
	y.wasSlow = slow
}

// slow weighs each block by its length, as transactions that arrive meanwhile do. A burst's blocks are few.
func (y *yield) slow() time.Duration {
	var total, passed time.Duration
	for _, took := range y.usual {
		total += took
	}
	for _, took := range slices.Sorted(slices.Values(y.usual)) {
		if passed += took; 10*passed >= 9*total {
			return took * 6 / 5
		}
	}
	return 0
}
