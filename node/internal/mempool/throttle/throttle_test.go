package throttle

import (
	"math"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// play goes through a height whose rounds have proposals of so many parts, or none for 0. The last is committed.
func (t *Throttle) play(parts ...uint32) {
	height := max(1, t.height)
	for round, total := range parts {
		state := &comet.RoundState{Height: height, Round: int32(round)}
		if t.Stepped(state); total > 0 {
			state.Proposal = &cmttypes.Proposal{BlockID: cmttypes.BlockID{PartSetHeader: cmttypes.PartSetHeader{Total: total}}}
			t.Stepped(state)
		}
	}
	t.Stepped(&comet.RoundState{Height: height + 1})
}

func TestOnlyAHeightThatKeepsLosingLargeProposalsBeginsALimit(t *testing.T) {
	var throttle Throttle
	for _, rounds := range [][]uint32{{0, 0, 0, 0, 64}, {1, 1, 1, 1, 1}, {64, 0, 64, 0, 64}, {64, 64}} {
		throttle.play(rounds...)
		require.Equal(t, math.MaxInt, throttle.Limit(), rounds)
	}
	throttle.play(64, 64, 64, 8, 4)
	require.EqualValues(t, 4*partBytes, throttle.Limit())
	throttle.play(4)
	require.EqualValues(t, 5*partBytes, throttle.Limit())
}

func TestOneProposerCannotKeepBlocksSmall(t *testing.T) {
	var throttle Throttle
	throttle.play(64, 64, 64, 8)
	for range lastsBlocks {
		require.Less(t, throttle.Limit(), 1<<20)
		throttle.play(2, 1)
	}
	require.Equal(t, math.MaxInt, throttle.Limit())
}

func TestBlocksAreSizedByTheTimeThatTheyTakeToRun(t *testing.T) {
	const megabyte = 1_000_000
	var throttle Throttle
	// run returns the limit after so many full blocks.
	run := func(blocks int, overhead, perMegabyte, pause time.Duration) int {
		for range blocks {
			size := min(throttle.Limit(), 20*megabyte)
			throttle.Ran([][]byte{make([]byte, size)}, overhead+perMegabyte*time.Duration(size)/megabyte, pause)
		}
		return throttle.Limit()
	}
	throttle.Ran(nil, time.Millisecond, 0)
	require.Equal(t, math.MaxInt, throttle.Limit(), "an empty block shows nothing")
	require.InEpsilon(t, 0.7*megabyte, run(1, 0, time.Second, 0), 0.01)
	require.InEpsilon(t, 0.7*megabyte, run(1, time.Minute, time.Second, 0), 0.01, "one pause changes nothing")
	require.InEpsilon(t, 5*megabyte, run(1, 0, time.Second, 5*time.Second), 0.01, "on a chain of slow blocks")
	require.EqualValues(t, partBytes, run(blocksKept, 0, time.Minute, 0))
	require.InEpsilon(t, 7*megabyte, run(1, 0, time.Second/10, 0), 0.01, "it grows back at once")

	throttle = Throttle{}
	require.Greater(t, run(30, 2*time.Second, time.Second, 0), 3*megabyte, "what every block takes is no reason for small ones")
}
