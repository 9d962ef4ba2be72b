package tree

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAScrubStandsAsideInAPeakButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, calm = 5 * time.Millisecond, time.Minute
		peak := time.Now().Add(calm)
		p := pacer{cores: 2, began: time.Now(), cpu: func() time.Duration { return 2 * max(0, time.Since(peak)) }}
		shareUntil := func(end time.Time) float64 {
			began, worked := time.Now(), time.Duration(0)
			for ; time.Now().Before(end); worked += step {
				time.Sleep(step)
				p.rest(nil)
			}
			return float64(worked) / float64(time.Since(began))
		}
		require.InDelta(t, 1.0/6, shareUntil(peak), 0.01)
		require.Less(t, shareUntil(peak.Add(calm/2)), 0.001)
		require.InDelta(t, calm, time.Since(peak), float64(time.Second))
		require.InDelta(t, 1.0/12, shareUntil(peak.Add(2*calm)), 0.01)
	})
}
