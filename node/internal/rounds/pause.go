package rounds

import (
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// quickest keeps a chain under five blocks a second, which is all that Hermes can follow.
	quickest = 210 * time.Millisecond
	// A block costs every node a millisecond for each validator. So each beyond smallSet keeps blocks further apart, up to half of the usual time.
	smallSet, perValidator = 16, 15 * time.Millisecond
	// busy is the demand at which no pause is left. It is some 30 payments, and grows with a set beyond smallSet, as a block's own cost does.
	busy = 0.1
	// fullReserve is how far a busy chain may get ahead of one that makes blocks twice as often as its operators chose.
	fullReserve = 10 * time.Minute
)

// pace says how soon a busy chain may have its next block.
//
// Rewards are minted by the block, and downtime, pruning and many expiries are counted in blocks. So in the long run they come at most twice as
// often as timeout_commit would give. What a chain leaves unused of that is kept for its peaks, in which they come up to five times as often.
type pace struct {
	usual      time.Duration // timeout_commit
	proposed   time.Time     // the last block
	reserve    time.Duration
	validators int
}

// noteProposal believes the proposer's clock only as far as the way here can explain.
func (p *pace) noteProposal(dated time.Time) {
	at := time.Now().Add(-min(max(0, time.Since(dated)), p.least()/4))
	if !p.proposed.IsZero() {
		p.count(at.Sub(p.proposed))
	}
	p.proposed = at
}

func (p *pace) count(interval time.Duration) {
	p.reserve = min(max(0, p.reserve+interval-p.usual/2), fullReserve)
}

// memory is how many blocks fill the reserve at the usual pace, or as many as are quick to read.
func (p *pace) memory() int64 { return min(int64(2*fullReserve/max(1, p.usual)), 10_000) }

// resume is given the last [pace.memory] intervals between blocks, before which the reserve may have been spent. A new chain or node has fewer.
func (p *pace) resume(intervals []time.Duration) {
	if int64(len(intervals)) == p.memory() {
		p.reserve = 0
	}
	for _, interval := range intervals {
		p.count(interval)
	}
}

// least is the time from one proposal to the next.
func (p *pace) least() time.Duration {
	return max(p.usual/2-p.reserve, min(p.usual/2, max(quickest, time.Duration(p.validators-smallSet)*perValidator)), p.usual/5)
}

// due shortens the pause after a commit in proportion to demand.
func (p *pace) due(committed, usual time.Time, demand float64) time.Time {
	worthABlock := busy * max(1, float64(p.validators)/smallSet)
	shortened := usual.Add(-time.Duration(min(1, demand/worthABlock) * float64(min(p.usual, usual.Sub(committed)))))
	return earlier(usual, wait.Later(shortened, p.proposed.Add(p.least())))
}

// earlier takes a zero b for never.
func earlier(a, b time.Time) time.Time {
	if b.IsZero() || a.Before(b) {
		return a
	}
	return b
}
