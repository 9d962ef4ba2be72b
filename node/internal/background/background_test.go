package background

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

// onCores runs a test on a clock of its own, where to sleep stands for using a core.
func onCores(t *testing.T, count int, test func(*testing.T)) {
	defer func(process *share) { cores = process }(cores)
	cores = newShare(count)
	cores.used = func() time.Duration { return 0 }
	synctest.Test(t, test)
}

// flood has many requests of one client work in steps of a millisecond. It returns how many cores they used.
func flood(t *testing.T) float64 {
	const lasts = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	var steps atomic.Int64
	var requests sync.WaitGroup
	for range 100 {
		requests.Go(func() {
			turn := &Turn{Client: fair.ClientAt("10.0.0.1:1")}
			defer turn.End()
			for err := turn.Take(ctx); err == nil; err = GiveWay(With(ctx, turn)) {
				time.Sleep(time.Millisecond)
				steps.Add(1)
			}
		})
	}
	requests.Wait()
	time.Sleep(longestTurn)
	return float64(steps.Load()) / float64(lasts.Milliseconds())
}

func TestAFloodLeavesACoreFreeAndMostOfTheRestToABlock(t *testing.T) {
	for _, count := range []int{2, 8} {
		onCores(t, count, func(t *testing.T) {
			require.InEpsilon(t, count-1, flood(t), 0.02)
			done := MakeWay()
			require.InEpsilon(t, float64(count-1)/4, flood(t), 0.02)
			done()
			require.InEpsilon(t, count-1, flood(t), 0.02)
		})
	}
}

func TestAnotherClientWaitsForOneTurnOfAFloodOrOfWorkThatIsStuck(t *testing.T) {
	onCores(t, 2, func(t *testing.T) {
		defer MakeWay()()
		waits := func() time.Duration {
			began, turn := time.Now(), Turn{Client: fair.ClientAt("10.0.0.2:1")}
			defer turn.End()
			assert.NoError(t, turn.Take(t.Context()))
			return time.Since(began)
		}
		require.Zero(t, waits())

		time.AfterFunc(time.Second/2, func() { assert.LessOrEqual(t, waits(), (1+restsPerTurn)*slice) })
		flood(t)

		require.NoError(t, new(Turn).Take(t.Context()))
		require.Equal(t, longestTurn, waits())
		time.Sleep(longestTurn)
	})
}

func TestWorkThatHasNoTurnWaitsForNone(t *testing.T) {
	onCores(t, 2, func(t *testing.T) {
		require.NoError(t, new(Turn).Take(t.Context()))
		began := time.Now()
		require.NoError(t, GiveWay(t.Context()))
		require.NoError(t, GiveWay(With(t.Context(), new(Turn))))
		require.NoError(t, TurnOf(t.Context()).Take(t.Context()))
		require.Zero(t, time.Since(began))
	})
}

// choreShare is of one core, over a minute.
func choreShare(t *testing.T) float64 {
	began, worked := time.Now(), time.Duration(0)
	Chore(t.Context(), func(rest func()) {
		for ; time.Since(began) < time.Minute; worked += slice {
			time.Sleep(slice)
			rest()
		}
	})
	return float64(worked) / float64(time.Since(began))
}

func TestAChoreStandsAsideForBlocksButNotForEver(t *testing.T) {
	onCores(t, 2, func(t *testing.T) {
		require.InDelta(t, 1.0/6, choreShare(t), 0.01)
		defer MakeWay()()
		require.InDelta(t, 1.0/21, choreShare(t), 0.01)
		time.Sleep(longestTurn)
	})
}

func TestAChoreStandsAsideWhileTheProcessIsBusyBetweenBlocks(t *testing.T) {
	onCores(t, 2, func(t *testing.T) {
		began := time.Now()
		cores.used = func() time.Duration { return time.Since(began) }
		require.InDelta(t, 1.0/21, choreShare(t), 0.01)
		cores.used = func() time.Duration { return time.Since(began) / 2 }
		require.InDelta(t, 1.0/6, choreShare(t), 0.01)
	})
}
