package ready

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// SampledBlocks is how many of the last blocks [TrafficOf] should be shown. CometBFT's RPC gives as many in one answer.
	SampledBlocks = 20
	// A backlog is more transactions than the chain takes in backlogSpan blocks, and in as many seconds. A busy chain that keeps
	// up has about one block's worth waiting. Up to leastBacklog may be waiting for reasons of their own, such as a low fee.
	backlogSpan  = 3
	leastBacklog = 200
)

// Traffic is how many transactions the last blocks had. It is zero if there are too few blocks to tell.
type Traffic struct{ perBlock, perSecond float64 }

// TrafficOf takes consecutive blocks, newest first.
func TrafficOf(blocks []*cmttypes.BlockMeta) Traffic {
	pace := paceOf(blocks)
	if pace <= 0 {
		return Traffic{}
	}
	var perBlock float64
	for _, block := range blocks[:len(blocks)-1] {
		perBlock += float64(block.NumTxs) / float64(len(blocks)-1)
	}
	return Traffic{perBlock, perBlock / pace.Seconds()}
}

func paceOf(blocks []*cmttypes.BlockMeta) time.Duration {
	if len(blocks) < 2 {
		return 0
	}
	return blocks[0].Header.Time.Sub(blocks[len(blocks)-1].Header.Time) / time.Duration(len(blocks)-1)
}

// FallsShortOf reports whether so many waiting transactions are a backlog.
func (t Traffic) FallsShortOf(waiting int) bool {
	return t.perBlock > 0 && float64(waiting) > max(leastBacklog, backlogSpan*t.perBlock, backlogSpan*t.perSecond)
}
