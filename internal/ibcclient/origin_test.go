package ibcclient

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheStartOfARunIsFoundInFewStepsWhateverHeightIsClaimed(t *testing.T) {
	t.Parallel()
	for _, last := range []int64{1, 2, 67, 1 << 62, math.MaxInt64} {
		for _, first := range []int64{1, last/2 + 1, last} {
			steps := 0
			found, err := firstOfRun(last, func(height int64) (bool, error) {
				if steps++; steps > 200 {
					return false, errors.New("too many steps")
				}
				return height >= first, nil
			})
			require.NoError(t, err)
			require.Equal(t, first, found)
		}
	}
}
