package relayer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPacketsThatStandStillAreSwept(t *testing.T) {
	still, now := standstill{}, time.Now()
	for i, step := range []struct {
		after time.Duration
		holds pile
		due   bool
	}{
		{0, pile{}, false},
		{sweepAfter, pile{}, false}, // nothing waits
		{sweepAfter, pile{3, 6}, false},
		{sweepAfter, pile{3, 7}, false}, // one was sent
		{sweepAfter, pile{7, 3}, false}, // some were cleared
		{sweepAfter - 1, pile{7, 3}, false},
		{1, pile{7, 3}, true},
		{sweepAfter - 1, pile{7, 3}, false},
		{1, pile{7, 3}, true}, // the last sweep failed
	} {
		now = now.Add(step.after)
		require.Equal(t, step.due, still.due(outbox{channel: "channel-0"}, step.holds, now), "step %d", i)
	}
}
