package stake

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestShiftTakesFromTheFirstAndSharesAmongTheRest(t *testing.T) {
	require.Equal(t, []int64{12, -6, -19, 13}, shift([]int64{40, 30, 20, 10}, []int{2, 1, 0, 3}, 25))
}

func TestShiftKeepsTheTotalAndEveryValidator(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		powers := rapid.SliceOfN(rapid.Int64Range(1, 1e15), 1, 20).Draw(t, "powers")
		order := make([]int, len(powers))
		for i := range order {
			order[i] = i
		}
		var sum int64
		for i, change := range shift(powers, rapid.Permutation(order).Draw(t, "order"), rapid.Float64Range(0, 100).Draw(t, "percent")) {
			require.Positive(t, powers[i]+change)
			sum += change
		}
		require.Zero(t, sum)
	})
}
