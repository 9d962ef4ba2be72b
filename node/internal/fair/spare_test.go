package fair

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// strain stands in for the gauge. It begins on. No test that uses it may be parallel.
func strain(t *testing.T) (on *atomic.Bool) {
	on, measured := new(atomic.Bool), spareCores
	on.Store(true)
	spareCores = func() float64 {
		if on.Load() {
			return leastSpare
		}
		return allCores()
	}
	t.Cleanup(func() { spareCores = measured })
	return on
}

func TestTheGaugeFollowsHowLongGoroutinesWaitForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lateOneIn, probes atomic.Int64
		g := &gauge{probe: func() (late time.Duration) {
			if n := lateOneIn.Load(); probes.Add(1)%max(n, 1) == 0 && n > 0 {
				late = 2 * strained
			}
			time.Sleep(probeEvery + late)
			return late
		}}
		after := func(oneIn int64) float64 {
			lateOneIn.Store(oneIn)
			g.read()
			time.Sleep(time.Second)
			return g.read()
		}
		require.InDelta(t, allCores(), after(0), 0)
		require.Greater(t, after(10), 1.0, "as when a block takes every core for a moment")
		require.Less(t, after(2), 1.0)
		require.InDelta(t, leastSpare, after(1), 0)
		require.InDelta(t, allCores(), after(0), 0)

		time.Sleep(time.Minute)
		before := probes.Load()
		time.Sleep(time.Minute)
		require.Equal(t, before, probes.Load(), "a node with no public sleeps")
	})
}

// A public RPC node has the default share on the day that it upgrades, and all its clients may come through one proxy.
func TestABudgetThatBorrowsHoldsOnlyUnderStrain(t *testing.T) {
	strained := strain(t)
	synctest.Test(t, func(t *testing.T) {
		const calls, each = 20, 100 * time.Millisecond
		budget := NewBudget(0.1)
		budget.Borrow()
		serve := func() time.Duration {
			began := time.Now()
			var all sync.WaitGroup
			for range calls {
				all.Go(func() {
					end, err := budget.Await(t.Context(), ClientAt("192.0.2.1:1"))
					assert.NoError(t, err)
					time.Sleep(each)
					end()
				})
			}
			all.Wait()
			return time.Since(began)
		}
		require.Equal(t, (calls-1)*10*each+each, serve())

		strained.Store(false)
		require.LessOrEqual(t, serve(), calls*each/2)

		strained.Store(true)
		time.AfterFunc(time.Second, func() { strained.Store(false) })
		require.LessOrEqual(t, serve(), time.Second+each+calls*each/2, "those that were in line go on as soon as the strain ends")
		time.Sleep(time.Minute)
	})
}

func TestUnderStrainThePublicDisplacesOnlyThePublicAndOnlyAFewTimes(t *testing.T) {
	strained := strain(t)
	synctest.Test(t, func(t *testing.T) {
		pool, evicted := NewPool(100), map[Client]int{}
		take := func(client Client, count int) (taken int) {
			for range count {
				if lease := pool.Take(client, 1, func() { evicted[client]++ }); lease != nil {
					lease.AwaitClient()
					taken++
				}
			}
			return taken
		}
		proxy := ClientAt("10.0.0.1:1")
		take(proxy, 90)
		take(publicClient(1), 10)
		time.Sleep(time.Minute)
		require.Equal(t, enough, take(publicClient(2), 50))
		require.Equal(t, 2, take(proxy, 2))
		require.Equal(t, map[Client]int{publicClient(1): 10}, evicted)

		strained.Store(false)
		require.Equal(t, 30, take(publicClient(2), 30))
	})
}
