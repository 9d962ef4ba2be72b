package threshold

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachShareProvesWhatItSaysBesideTheMostLiarsThatConsensusBears(t *testing.T) {
	for total := int64(1); total <= 100; total++ {
		liars, leastQuorum := (total-1)/3, 2*total/3+1
		for power := range total + 1 {
			require.Equal(t, power >= leastQuorum, Quorum(power, total), "%d of %d", power, total)
			require.Equal(t, power > liars, OneHonest(power, total), "%d of %d", power, total)
			require.Equal(t, total-power < leastQuorum, Veto(power, total), "%d of %d", power, total)
			if Quorum(power, total) {
				require.True(t, Veto(power-liars, total), "the honest among %d of %d are in every other quorum", power, total)
			}
		}
	}
}
