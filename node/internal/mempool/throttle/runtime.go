package throttle

import (
	"math"
	"slices"
	"time"
)

const (
	// leastRunTime is what a block may always take to execute and commit.
	leastRunTime = 700 * time.Millisecond
	// A block may also take so many times what a small one does. Otherwise a chain whose every block is slow would spend its time on that.
	overheads = 3
	// smallBytes is the most that a small block has. No limit by time is below partBytes.
	smallBytes = 2 * partBytes
	// blocksKept lets one slow block pass, since a disk or a pause may explain it.
	blocksKept = 3
)

// runTimes are of the last blocks of each size. Only consensus uses them.
type runTimes struct {
	small []time.Duration
	rates []float64 // in bytes a second, of those of at least half of partBytes
}

// Ran is told how long consensus waited for the application to execute and commit a block. The next proposals
// are to take no longer than the pause between blocks, or than [leastRunTime], so that heartbeats and relays never wait long for a block.
func (t *Throttle) Ran(txs [][]byte, took, pause time.Duration) {
	var bytes int64
	for _, tx := range txs {
		bytes += int64(len(tx))
	}
	r := &t.runTimes
	if bytes <= smallBytes {
		r.small = withLatest(r.small, took)
	}
	if bytes >= partBytes/2 {
		r.rates = withLatest(r.rates, float64(bytes)/max(took, time.Microsecond).Seconds())
	}
	if len(r.rates) == 0 {
		return
	}
	allowed := max(leastRunTime, pause)
	if len(r.small) > 0 {
		allowed = max(allowed, overheads*slices.Min(r.small))
	}
	t.byTime.Store(max(partBytes, int64(min(slices.Max(r.rates)*allowed.Seconds(), math.MaxInt32))))
}

func withLatest[T any](kept []T, latest T) []T {
	return append(kept[max(0, len(kept)-blocksKept+1):], latest)
}
