package txindex

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// Another binary has rolled back two blocks, executed them otherwise, gone on, and pruned them.
func TestNothingIsServedOfBlocksThatAnotherBinaryHasReplacedAndPruned(t *testing.T) {
	if knownbug.Open(t, "N9", "it serves the execution that was rolled back") {
		return
	}
	const wrong = 14
	h, db, mistaken := newHistory(0), dbm.NewMemDB(), true
	h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
		txs, results := transfers(height)
		if mistaken && height == wrong {
			results.TxResults[0].Events[0] = event("made", "up", "yes")
		}
		return txs, results
	}
	chain := h.grow(t, h.open(t, db, 0), wrong+1).config.Chain
	mistaken, h.base, h.executed, h.discarded = false, 18, 20, 17
	require.NoError(t, Reconcile(db, chain, dbm.NewMemDB()))
	found, _, err := h.grow(t, h.open(t, db, 0), 23).Tx(t.Context(), txOf(wrong, 0).Hash())
	require.True(t, err != nil || found == nil || found.Result.Events[0].Type == "transfer", "it serves the execution that was rolled back")
}
