package transition

import (
	"time"

	"example.org/changeover/internal/compat/comet"
)

const (
	sampledBlocks = 20
	// A backlog is more transactions than the chain takes in backlogSpan blocks, and in as many seconds. A busy chain that keeps
	// up has about one block's worth waiting. Up to leastBacklog may be waiting for reasons of their own, such as a low fee.
	backlogSpan  = 3
	leastBacklog = 200
)

// traffic is how many transactions the last blocks had. It is zero if there are too few blocks to tell.
type traffic struct{ perBlock, perSecond float64 }

func recentTraffic(blocks comet.Blocks) traffic {
	last := blocks.Height()
	first := max(blocks.Base(), last-sampledBlocks)
	var txs float64
	var began, ended time.Time
	for height := first; height <= last; height++ {
		switch meta := blocks.LoadBlockMeta(height); {
		case meta == nil:
			return traffic{}
		case height == first:
			began, ended = meta.Header.Time, meta.Header.Time
		default:
			txs, ended = txs+float64(meta.NumTxs), meta.Header.Time
		}
	}
	if !ended.After(began) {
		return traffic{}
	}
	return traffic{txs / float64(last-first), txs / ended.Sub(began).Seconds()}
}

// fallsShortOf reports whether so many waiting transactions are a backlog.
func (t traffic) fallsShortOf(waiting int) bool {
	return t.perBlock > 0 && float64(waiting) > max(leastBacklog, backlogSpan*t.perBlock, backlogSpan*t.perSecond)
}
