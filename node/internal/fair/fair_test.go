package fair

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func client(i int) Client { return ClientAt(fmt.Sprintf("10.0.0.%d:1", i)) }

func TestAClientIsAnAddressOrASubscribersBlock(t *testing.T) {
	require.Equal(t, ClientAt("10.0.0.1:1"), ClientAt("[::ffff:10.0.0.1]:2"))
	require.NotEqual(t, ClientAt("10.0.0.1:1"), ClientAt("10.0.0.2:1"))
	require.Equal(t, ClientAt("[2001:db8::1]:1"), ClientAt("[2001:db8::2]:1"))
	require.NotEqual(t, ClientAt("[2001:db8::1]:1"), ClientAt("[2001:db8:0:1::1]:1"))
	require.Equal(t, ClientAt("@"), ClientAt(""))
}

// crowd fills a pool, and counts each client's evictions.
type crowd struct {
	*Pool
	evicted map[int]int
}

func (c crowd) take(who, leases int) (taken []*Lease) {
	for range leases {
		if lease := c.Take(client(who), 1, func() { c.evicted[who]++ }); lease != nil {
			taken = append(taken, lease)
		}
	}
	return taken
}

func TestALoneClientHasTheWholeRoomUntilAnotherWantsItsShare(t *testing.T) {
	c := crowd{NewPool(10), map[int]int{}}
	require.Len(t, c.take(1, 12), 10)
	require.Len(t, c.take(2, 12), 5)
	require.Equal(t, map[int]int{1: 5}, c.evicted)
	require.Empty(t, c.take(1, 1), "it cannot win them back")

	leases := c.take(3, 1)
	leases[0].Leave()
	leases[0].Leave()
	require.Len(t, c.take(1, 2), 1, "a seat is freed once")
}

func TestThoseWhoKeepTheServerWaitingGoFirstHoweverFewSeatsEachHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := crowd{NewPool(10), map[int]int{}}
		for who := 1; who <= 5; who++ {
			c.take(who, 1)[0].AwaitClient()
		}
		require.Len(t, c.take(0, 10), 5, "nobody has stalled yet")
		time.Sleep(time.Second)
		require.Len(t, c.take(0, 10), 5)
		require.Equal(t, map[int]int{1: 1, 2: 1, 3: 1, 4: 1, 5: 1}, c.evicted)
	})
}

func TestABusyClientKeepsItsIdleConnectionsWhileOthersHaveSeveralStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := crowd{NewPool(20), map[int]int{}}
		for _, lease := range c.take(0, 9) {
			lease.Idle()
		}
		c.take(0, 1)[0].AwaitClient()
		time.Sleep(time.Minute)
		for _, lease := range append(c.take(1, 5), c.take(2, 5)...) {
			lease.AwaitClient()
		}
		time.Sleep(time.Second / 2)
		require.Len(t, c.take(0, 6), 6)
		require.Equal(t, map[int]int{1: 3, 2: 3}, c.evicted)
	})
}

func TestALightClientWaitsOneTurnBehindACrowdOfCostlyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const costly = 100 * time.Millisecond
		turns := NewTurns(1, time.Second)
		work := func(who int, lasts time.Duration) (waited time.Duration) {
			asked := time.Now()
			end, err := turns.Await(t.Context(), client(who))
			require.NoError(t, err)
			defer end()
			defer time.Sleep(lasts)
			return time.Since(asked)
		}
		for range 100 {
			go work(1, costly)
		}
		time.Sleep(3*costly + costly/2)
		for range 10 {
			require.LessOrEqual(t, work(2, time.Millisecond), 2*costly)
		}
		time.Sleep(100 * costly)
	})
}

func TestNeitherStuckNorAbandonedWorkKeepsATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1, time.Second)
		stuck, err := turns.Await(t.Context(), client(1))
		require.NoError(t, err)
		impatient, giveUp := context.WithTimeout(t.Context(), time.Millisecond)
		defer giveUp()
		_, err = turns.Await(impatient, client(2))
		require.Error(t, err)

		asked := time.Now()
		end, err := turns.Await(t.Context(), client(3))
		require.NoError(t, err)
		require.Equal(t, time.Second-time.Millisecond, time.Since(asked))
		stuck()
		end()
		require.Equal(t, 1, turns.free)
	})
}

func TestTheOperatorsOwnAddressesAreNotPublic(t *testing.T) {
	for address, public := range map[string]bool{
		"127.0.0.1:1": false, "[::1]:1": false, "@": false, "172.17.0.1:1": false, "[fd00::1]:1": false,
		"203.0.113.1:1": true, "[2001:db8::1]:1": true, "127.1.0.1:1": true,
	} {
		require.Equal(t, public, ClientAt(address).Public(), address)
	}
}

func TestAnyNumberOfClientsHaveOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, work = 30, 10 * time.Millisecond
		budget, began := NewBudget(0.25), time.Now()
		var all sync.WaitGroup
		for i := range crowd {
			all.Go(func() {
				end, err := budget.Await(t.Context(), client(i))
				require.NoError(t, err)
				time.Sleep(work)
				end()
			})
		}
		all.Wait()
		require.Equal(t, 4*(crowd-1)*work+work, time.Since(began))
		time.Sleep(longestRest)
	})
}

func BenchmarkAFullPoolRefuses(b *testing.B) {
	const leases = 10_000
	pool, proxy := NewPool(leases), ClientAt("127.0.0.1:1")
	for range leases {
		pool.Take(proxy, 1, nil)
	}
	for b.Loop() {
		pool.Take(proxy, 1, nil)
	}
}
