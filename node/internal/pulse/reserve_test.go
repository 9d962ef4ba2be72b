package pulse

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/catchup"
)

func TestALargeSetsSmallerHalfTellsOfALateBlockOnlyIfTheOtherCannot(t *testing.T) {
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
		staysOpen := func() {
			for range 100 {
				time.Sleep(beat / 2)
				require.True(t, hub.Open(10, catchup.BlockSlack-time.Second, 0))
			}
		}
		staysOpen()
		for i, validator := range n.set.Validators {
			require.Equal(t, i < leastSpeakers, hub.Life(validator.Address) != Life{}, i)
		}
		for _, stop := range stops[:2*size/3] {
			stop()
		}
		staysOpen()
	})
}
