package mempool

import (
	"testing"
	"testing/synctest"
	"time"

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

// Its client may send the nonce that is missing only after the answer.
func TestKeepDoesNotWaitForABlockThatCannotCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tx := newTwoSets(t, true), cmttypes.Tx("cheap, and ahead")
		s.old.Backend.(*choosy).refusals[string(tx)] = unfunded
		began := time.Now()
		require.ErrorContains(t, s.old.Keep(t.Context(), tx), "may still take effect")
		require.Less(t, time.Since(began), 2*passingGap)
		require.True(t, s.old.custody.has(tx.Key()))
	})
}

// The SDK's client makes a code of CometBFT's words for a transaction that it has already, and wallets take that for a yes.
func TestKeepSendsAClientOnFromANodeThatIsStopping(t *testing.T) {
	f := newFront(t, 1)
	f.stopping.Store(true)
	require.Regexp(t, "^catching up.*may still take effect", f.Keep(t.Context(), cmttypes.Tx("late")).Error())
}
