package handoff_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
)

const percent = following.WholePower / 100

func TestTheExcessOverTheCapIsSharedByPower(t *testing.T) {
	quarter := handoff.Fraction{Numerator: 1, Denominator: 4}
	// The second is under the cap until it has had its part of the first one's excess.
	require.Equal(t, set(25*percent, 25*percent, 20*percent, 20*percent, 10*percent), following.Capped(set(70, 20, 4, 4, 2), quarter))
	require.Equal(t, set(50*percent, 50*percent), following.Capped(set(99, 1), quarter))
	require.Empty(t, following.Capped(set(), quarter))
}

// drawWeights has some of the first 12 validators, with powers from 1 to near the most there can be.
func drawWeights(t *rapid.T, fewest int) handoff.Set {
	var members []handoff.Member
	for _, n := range rapid.SliceOfNDistinct(rapid.IntRange(0, 11), fewest, 12, rapid.ID).Draw(t, "members") {
		members = append(members, handoff.Member{Address: address(n), Power: rapid.Int64Range(1, handoff.MaxPower/12).Draw(t, "power")})
	}
	return handoff.NewSet(members...)
}

// moved is half the sum of the changes in power.
func moved(from, to handoff.Set) (gained int64) {
	for _, m := range to {
		old, _ := from.Find(m.Address)
		gained += max(0, m.Power-old.Power)
	}
	return gained
}

func TestStepsReachAnyTargetAndKeepTheCapAndTheTotal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seats := rapid.IntRange(1, 7).Draw(t, "seats")
		limit := handoff.Fraction{Numerator: 1, Denominator: int64(seats)}
		current, target := following.Capped(drawWeights(t, seats), limit), following.Capped(drawWeights(t, seats), limit)
		most := rapid.Int64Range(percent, 40*percent).Draw(t, "most")
		for left := moved(current, target); left >= 0; left -= most {
			next := following.Toward(current, target, most)
			require.NoError(t, next.Validate())
			require.EqualValues(t, following.WholePower, next.Total())
			require.Equal(t, min(left, most), moved(current, next))
			for _, m := range next {
				require.LessOrEqual(t, m.Power, limit.Of(following.WholePower)+1)
			}
			current = next
		}
		require.Equal(t, target, current)
	})
}
