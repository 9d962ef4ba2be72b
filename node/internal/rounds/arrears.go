package rounds

import (
	"slices"
	"time"

	"example.org/changeover/internal/compat/comet"
)

const (
	// The chain's usual interval is read from so many blocks. A stall is made up for only within the last half of them.
	arrearsBlocks = 200
	// smallestBacklog keeps a quiet chain from hurrying.
	smallestBacklog = 32
)

// makingUp is when a standard proposer's pause ends. That is cut by half while a whole block waits already, and the chain
// is behind by a stall. Full blocks could otherwise never work off what gathered in it. See journal/bug-V13-full-mempools.md.
func (r *Rounds) makingUp(state *comet.RoundState) time.Time {
	halfway := state.StartTime.Add(-r.timers.TimeoutCommit / 2)
	if time.Now().Before(halfway) { // and then it looks
		return halfway
	}
	last := r.blocks.LoadBlockMeta(state.Height - 1)
	if last == nil || r.Waiting() < max(smallestBacklog, last.NumTxs) || arrears(r.intervalsUpTo(state.Height-1, arrearsBlocks)) < r.timers.TimeoutCommit {
		return state.StartTime
	}
	return halfway
}

// intervalsUpTo goes by the blocks' own times, on which all validators agree, even after a restart.
func (r *Rounds) intervalsUpTo(height, count int64) (intervals []time.Duration) {
	var before time.Time
	for h := max(2, height-count); h <= height; h++ { // the first block has the genesis file's time
		if meta := r.blocks.LoadBlockMeta(h); meta != nil {
			if !before.IsZero() {
				intervals = append(intervals, meta.Header.Time.Sub(before))
			}
			before = meta.Header.Time
		}
	}
	return intervals
}

// arrears is how much time stalls have cost, less what quicker blocks have made up since.
func arrears(intervals []time.Duration) (owed time.Duration) {
	if len(intervals) == 0 {
		return 0
	}
	usual := slices.Sorted(slices.Values(intervals))[len(intervals)*3/4] // since up to half may have been cut
	for _, interval := range intervals[max(0, len(intervals)-arrearsBlocks/2):] {
		if interval < usual || interval > 2*usual {
			owed = max(0, owed+interval-usual)
		}
	}
	return owed
}
