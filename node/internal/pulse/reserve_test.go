package pulse

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/catchup"
)

func TestALargeSetsSmallestQuarterTellsOfALateBlockOnlyIfTheOthersCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 * leastSpeakers
		n := newNetwork(t, size)
		hub, stops := n.node(), []context.CancelFunc(nil)
		for i := range size {
			ctx, stop := context.WithCancel(t.Context())
			stops = append(stops, stop)
			n.run(ctx, hub, i, n.set, nil)
		}
		time.Sleep(2 * time.Second)
		stays := func(said func(int64, time.Duration, time.Duration) bool) {
			for range 100 {
				time.Sleep(beat / 2)
				require.True(t, said(10, catchup.BlockSlack-time.Second, 0))
			}
		}
		stays(hub.Open)
		for i, validator := range n.set.Validators {
			require.Equal(t, i < 3*size/4, hub.Life(validator.Address) != Life{}, i)
		}
		for _, stop := range stops[:size/3] {
			stop()
		}
		stays(hub.Open)
		for _, stop := range stops[:2*size/3] {
			stop()
		}
		stays(hub.Stalled)
	})
}
