package fair

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func publicClient(i int) Client { return ClientAt(fmt.Sprintf("192.0.2.%d:1", i)) }

// timeToRead is for so many kilobytes.
func timeToRead(m *Meter, frames int) time.Duration {
	began := time.Now()
	for range frames {
		m.Read()
	}
	return time.Since(began)
}

func TestAPeerIsHeldBackOnlyUnderStrainAndBeyondItsAllowance(t *testing.T) {
	strained := strain(t)
	synctest.Test(t, func(t *testing.T) {
		all := NewAllowances()
		peer := all.Meter(t.Context(), publicClient(1))
		for range 120 {
			require.Zero(t, timeToRead(peer, 900))
			time.Sleep(time.Second)
		}
		require.Zero(t, timeToRead(peer, 21_000), "the largest block that CometBFT allows by default")
		require.Greater(t, timeToRead(peer, 20_000), time.Second)
		require.Greater(t, timeToRead(all.Meter(t.Context(), publicClient(1)), 5000), time.Second, "another identity is the same address")

		strained.Store(false)
		require.Zero(t, timeToRead(peer, 100_000))
		time.Sleep(time.Minute)
	})
}

func TestAPeerThatBringsVotesIsNeverHeldBackUnlessItsAddressForges(t *testing.T) {
	strain(t)
	synctest.Test(t, func(t *testing.T) {
		all := NewAllowances()
		peer := all.Meter(t.Context(), publicClient(1))
		peer.Needed()
		require.Zero(t, timeToRead(peer, 100_000))

		all.Meter(t.Context(), publicClient(1)).Forged()
		peer.Needed()
		require.Positive(t, timeToRead(peer, 100))

		time.Sleep(2 * longestDebt)
		require.Zero(t, timeToRead(peer, 10_000))
		require.Positive(t, timeToRead(peer, 30_000), "it has brought nothing since")
		time.Sleep(time.Minute)
	})
}

func TestAnyNumberOfForgersShareWhatIsSpare(t *testing.T) {
	strain(t)
	synctest.Test(t, func(t *testing.T) {
		const forgers, lasting = 24, 30 * time.Second
		all := NewAllowances()
		open, hangUp := context.WithTimeout(t.Context(), lasting)
		defer hangUp()
		var work atomic.Int64
		var floods sync.WaitGroup
		for i := range forgers {
			floods.Go(func() {
				m := all.Meter(open, publicClient(i))
				for m.Forged(); open.Err() == nil; work.Add(int64(quantum)) {
					m.Charge(quantum)
				}
			})
		}
		time.Sleep(time.Second)
		require.Zero(t, timeToRead(all.Meter(open, publicClient(forgers)), 10_000), "an honest peer meanwhile")
		floods.Wait()
		require.InEpsilon(t, leastSpare*float64(lasting)+forgers*float64(greeting), work.Load(), 0.05)
		time.Sleep(time.Minute)
	})
}

func TestAnAddressThatKeepsDiallingIsTurnedAwayOnlyUnderStrainAndNeverForLong(t *testing.T) {
	strained := strain(t)
	synctest.Test(t, func(t *testing.T) {
		all := NewAllowances()
		for range allowanceSaved / dialSpends {
			require.True(t, all.MayDial(publicClient(1)))
		}
		require.False(t, all.MayDial(publicClient(1)))
		require.True(t, all.MayDial(publicClient(2)))
		for since := time.Second; since < 10*time.Minute; since += time.Second {
			time.Sleep(time.Second)
			require.Equal(t, since%dialEvery == 0, all.MayDial(publicClient(1)), since)
		}
		strained.Store(false)
		require.True(t, all.MayDial(publicClient(1)))

		time.Sleep(time.Hour)
		all.MayDial(publicClient(3))
		require.Len(t, all.accounts, 1)
	})
}

func TestAllowancesDoNotAddUpOverManyAddresses(t *testing.T) {
	strain(t)
	synctest.Test(t, func(t *testing.T) {
		all := NewAllowances()
		var held time.Duration
		for i := range 40 {
			held += timeToRead(all.Meter(t.Context(), publicClient(i)), 20_000)
		}
		require.Greater(t, held, time.Minute)
		voter := all.Meter(t.Context(), publicClient(50))
		voter.Needed()
		require.Zero(t, timeToRead(voter, 100_000))
		time.Sleep(time.Minute)
	})
}
