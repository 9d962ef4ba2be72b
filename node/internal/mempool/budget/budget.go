// Package budget says how large a proposal may be: what the node runs in a block's time, and a share of that while rounds are being lost.
// Only how soon a block comes rests on this. See journal/one-budget.md.
package budget

import (
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// No budget is below partBytes. Until a block has been timed, it is untimedBytes.
	partBytes, untimedBytes = int(cmttypes.BlockPartSizeBytes), 1 << 20
	// leastRunTime is what a block may always take to execute and commit.
	leastRunTime = 700 * time.Millisecond
	// A block may also take so many times what a small one does. Otherwise a chain whose every block is slow would spend its time on that.
	overheads, smallBytes = 3, 2 * partBytes
	// Of so many blocks, a third of the proposers do not make the median.
	blocksKept = 5

	// A height that has lost a round halves the share, and any other adds half. So it grows if a third of the heights do.
	// It begins at mostShare, so that two such heights alone cut nothing.
	mostShare, leastShare = 4, 1.0 / 64
	// recalled is over as many heights as the share takes to get from one end to the other.
	recalled = 16
)

// A Budget is safe for concurrent use.
type Budget struct {
	runTime time.Duration

	mu sync.Mutex
	// rates are in bytes a second, of the last blocks of at least half a part. small are the times of the last small ones.
	rates []float64
	small []time.Duration
	share float64
	round round
	lost  int // of this height's rounds
}

type round struct {
	height   int64
	number   int32
	proposer int32  // its index
	parts    uint32 // of its proposal, or 0 if none has come
}

// New is given timeout_commit, which a block's execution may fill.
func New(pause time.Duration) *Budget {
	runTime := max(leastRunTime, pause)
	return &Budget{runTime: runTime, rates: []float64{untimedBytes / runTime.Seconds()}, share: mostShare}
}

// Bytes is the size at which a proposal is full, if other limits allow most. Its last transaction may take it past that.
func (b *Budget) Bytes(most int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	runTime, share := b.runTime, b.share
	if len(b.small) > 0 {
		runTime = max(runTime, overheads*slices.Min(b.small))
	}
	if b.lost > 0 { // links that could not carry a block in its round cannot carry as much behind what is left of it
		share = min(share, mostShare/2) / float64(int(1)<<min(2*b.lost-1, 30))
	}
	median := slices.Sorted(slices.Values(b.rates))[(len(b.rates)-1)/2]
	return min(most, max(partBytes, int(min(1, share)*min(float64(most), median*runTime.Seconds()))))
}

// Ran is told how long the application took over a block.
func (b *Budget) Ran(bytes int, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if bytes <= smallBytes {
		b.small = withLatest(b.small, took)
	}
	if bytes >= partBytes/2 {
		b.rates = withLatest(b.rates, float64(bytes)/max(took, time.Microsecond).Seconds())
	}
}

func withLatest[T any](kept []T, latest T) []T {
	return append(kept[max(0, len(kept)-blocksKept+1):], latest)
}

// Stepped is told of each step that consensus enters, since the application is not told of rounds.
// A round is lost if it ends though its proposer has taken part, unless its proposal is known to have been small.
func (b *Budget) Stepped(state *comet.RoundState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch last := b.round; {
	case state.Height != last.height:
		if last.height > 0 {
			b.endHeight(b.lost > 0)
		}
		b.lost, b.round = 0, round{}
	case state.Round != last.number:
		if last.parts > 1 || last.parts == 0 && state.Votes.Prevotes(last.number).BitArray().GetIndex(int(last.proposer)) {
			b.lost++
		}
		b.round = round{}
	}
	b.round.height, b.round.number = state.Height, state.Round
	b.round.proposer, _ = state.Validators.GetByAddress(state.Validators.GetProposer().Address)
	if state.Proposal != nil {
		b.round.parts = state.Proposal.BlockID.PartSetHeader.Total
	}
}

func (b *Budget) endHeight(lostARound bool) {
	if lostARound {
		b.share = max(leastShare, b.share/2)
	} else {
		b.share = min(mostShare, b.share*1.5)
	}
}

// Recall goes through the last stored heights, so that a restart does not forget their lost rounds. What is pruned or damaged counts for nothing.
func (b *Budget) Recall(blocks comet.Blocks, states comet.StateStore) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer func() { _ = recover() }() // which is how the store says that it cannot read
	last := blocks.Height()
	for height := max(1, last-recalled); height <= last; height++ {
		commit, meta := blocks.LoadBlockCommit(height), blocks.LoadBlockMeta(height)
		if commit == nil {
			commit = blocks.LoadSeenCommit(height)
		}
		if commit != nil && meta != nil {
			b.endHeight(commit.Round > 0 && meta.BlockSize > partBytes && firstProposerSigned(commit, states))
		}
	}
}

func firstProposerSigned(commit *cmttypes.Commit, states comet.StateStore) bool {
	set, err := states.LoadValidators(commit.Height)
	return err == nil && slices.ContainsFunc(commit.Signatures, func(vote cmttypes.CommitSig) bool {
		return slices.Equal(vote.ValidatorAddress, set.GetProposer().Address)
	})
}
