// Package throttle limits proposals to what runs in a block's time, and makes them smaller while round after round is lost. Links that could not carry a block in its round cannot carry
// as much in the next, behind what is left of the first. Only how soon a block comes rests on this.
package throttle

import (
	"cmp"
	"math"
	"sync/atomic"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// It begins only once a height has lost so many proposals, and lasts for so many blocks after that.
	// One slow or dishonest proposer should not cost the others their blocks' size.
	beginsAfter, lastsBlocks = 3, 30
	// The first cut is to an eighth, and each later loss halves the limit. A height that loses none adds a quarter.
	firstCut, cut, growth = 8, 2, 4
	partBytes             = int64(cmttypes.BlockPartSizeBytes)
)

// A Throttle limits nothing while it is zero.
type Throttle struct {
	limit, byTime atomic.Int64 // each is 0 for none
	runTimes      runTimes

	// Only consensus uses these. proposed is the size of the round's proposal, or 0. lost counts those of the height.
	height, until int64
	round         int32
	proposed      int64
	lost          int
}

// Limit is the size at which a proposal is full. Its last transaction may take it past that.
func (t *Throttle) Limit() int {
	return int(min(cmp.Or(t.limit.Load(), math.MaxInt), cmp.Or(t.byTime.Load(), math.MaxInt)))
}

// Stepped is told of each step that consensus enters. A round whose proposer is absent counts for nothing, and nor does one with a small block.
func (t *Throttle) Stepped(state *comet.RoundState) {
	if state.Height != t.height {
		t.nextHeight()
	} else if state.Round != t.round {
		t.nextRound()
	}
	if t.height, t.round = state.Height, state.Round; state.Proposal != nil {
		t.proposed = int64(state.Proposal.BlockID.PartSetHeader.Total) * partBytes
	}
}

func (t *Throttle) nextRound() {
	size := min(t.proposed, cmttypes.MaxBlockSizeBytes)
	if t.proposed = 0; size <= partBytes {
		return
	}
	if t.lost++; t.lost >= beginsAfter {
		t.until = t.height + lastsBlocks
	}
	if limit := t.limit.Load(); limit > 0 {
		t.limit.Store(max(partBytes, min(size, limit)/cut))
	} else if t.lost >= beginsAfter {
		t.limit.Store(max(partBytes, size/firstCut))
	}
}

func (t *Throttle) nextHeight() {
	if t.height >= t.until {
		t.limit.Store(0)
	} else if t.lost == 0 {
		t.limit.Add(t.limit.Load() / growth)
	}
	t.proposed, t.lost = 0, 0
}
