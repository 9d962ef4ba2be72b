package varied

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func evenMix() *Mix {
	return NewMix(7, func(draws *rand.Rand) func() uint64 { return func() uint64 { return draws.Uint64N(5000) } })
}

func TestNoMixDrawsThePlainStyle(t *testing.T) {
	s := (*Mix)(nil).Payment(0)
	require.Zero(t, s)
	require.EqualValues(t, 400_000, s.Gas(400_000))
	require.Equal(t, 0.01, s.Price(0.01))
	require.Equal(t, "ulark", s.Denom("ulark"))
}

func TestABusyAccountSendsEverythingAndNeverTooLittleGas(t *testing.T) {
	const draws = 100_000
	mix, fees, newcomers := evenMix(), map[float64]bool{}, uint64(0)
	counts := map[any]float64{}
	for range draws {
		s := mix.Payment(0)
		counts[s.Form]++
		counts[s.Denom("ulark")]++
		if s.Memo != "" {
			counts["memo"]++
		}
		if s.Newcomer != "" {
			require.Equal(t, Newcomer(7, newcomers).String(), s.Newcomer)
			newcomers++
		}
		require.GreaterOrEqual(t, s.Gas(400_000), uint64(400_000*(1+s.morePayees)))
		require.GreaterOrEqual(t, s.Price(1), 1.0)
		fees[float64(s.Gas(400_000))*s.Price(1)] = true
	}
	for what, share := range map[any]float64{"memo": 0.3, Denom: 0.2, Batch: 0.0167, MultiSend: 0.0167, WithdrawAddress: 0.0167} {
		require.InEpsilon(t, share, counts[what]/draws, 0.1, what)
	}
	require.InEpsilon(t, 0.05*draws, newcomers, 0.1)
	require.Greater(t, len(fees), draws*9/10)
}

func TestNobodySpendsADenominationThatGenesisDoesNotGiveThem(t *testing.T) {
	mix := evenMix()
	for range 1000 {
		require.Equal(t, "ulark", mix.Payment(Holders).Denom("ulark"))
		require.Equal(t, "ulark", mix.Transfer(Holders).Denom("ulark"))
	}
}
