package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterSeedsGiveIBCV2ToAnyNumberOfLinks(t *testing.T) {
	drawn := map[int]bool{}
	for seed := range int64(50) {
		s, err := Parse(Random(lastPlainSeed + 1 + seed))
		require.NoError(t, err)
		drawn[s.Links.V2] = true
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 2: true}, drawn)
}
