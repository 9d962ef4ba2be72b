package mempool

import (
	"testing"
	"testing/synctest"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/custody"
)

func TestWhatTheApplicationKeepsIsWithANodeThatStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tx := newTwoSets(t, true), cmttypes.Tx("by another way")
		s.near.Store(true)
		require.NoError(t, s.old.Keep(t.Context(), tx))
		require.True(t, s.old.custody.owes(tx.Key()) && s.heir.custody.owes(tx.Key()))
	})
}

// A peer hangs up on such a request.
func TestNoPeerIsAskedToKeepWhatIsTooLargeForARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tx := newTwoSets(t, true), make(cmttypes.Tx, custody.Largest+1)
		require.ErrorIs(t, s.old.Keep(t.Context(), tx), errNoBlock)
		require.True(t, s.old.custody.has(tx.Key()))
		require.Zero(t, s.fromOther.back.(*link).sent.Load())
	})
}
