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
	require.True(t, r.MayBeAfter(9, other))
	require.False(t, r.MayBeAfter(10, other))
	for height := int64(11); height <= 13; height++ {
		r.Begin(height)
		for i := range kept {
			r.Add(numbered(int(height)*kept+i), height)
		}
	}
	require.True(t, r.MayBeAfter(10, other))
	require.False(t, r.MayBeAfter(11, other))
	require.True(t, r.MayBeAfter(11, numbered(12*kept)))
	require.False(t, r.MayBeAfter(12, numbered(12*kept)))
	require.False(t, r.MayBeAfter(Unsaid, other))
	require.True(t, r.MayBeAfter(Unsaid, numbered(12*kept)))
}
