package failures

import (
	"fmt"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func numbered(number int) cmttypes.TxKey { return cmttypes.Tx(fmt.Append(nil, number)).Key() }

func TestBlocksWhoseFailuresAreUnknownOrForgottenMayHaveFailedAnything(t *testing.T) {
	var r Record
	var other cmttypes.TxKey
	r.Begin(10)
	require.True(t, r.MayBeAfter(Sighting{9, true}, other))
	require.False(t, r.MayBeAfter(Sighting{10, true}, other))
	for height := int64(11); height <= 13; height++ {
		r.Begin(height)
		for i := range kept {
			r.Add(numbered(int(height)*kept+i), height)
		}
	}
	require.True(t, r.MayBeAfter(Sighting{10, true}, other))
	require.False(t, r.MayBeAfter(Sighting{11, true}, other))
	require.True(t, r.MayBeAfter(Sighting{11, true}, numbered(12*kept)))
	require.False(t, r.MayBeAfter(Sighting{12, true}, numbered(12*kept)))
	require.False(t, r.MayBeAfter(Sighting{10, false}, other))
	require.True(t, r.MayBeAfter(Sighting{10, false}, numbered(12*kept)))
}
