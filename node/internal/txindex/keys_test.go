package txindex

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// Anyone can find a value whose term is that of a key's mark.
func TestOnlyAnAttributeThatWasLeftOutRefusesASearch(t *testing.T) {
	const leftOut, forged = 5, 9
	h := newHistory(0)
	h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
		txs, results := transfers(height)
		switch height {
		case leftOut:
			results.TxResults[0].Events[0].Attributes[0].Index = false
		case forged:
			results.TxResults[0].Events[0] = event("transfer", "sender", "\xffomitted", "recipient", "\xffomitted")
		}
		return txs, results
	}
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 12)
	require.NoError(t, x.Lacks(ofTxs("transfer.recipient='user0'")))
	require.NoError(t, x.Lacks(ofTxs("transfer.sender='user0' AND tx.height>5")))
	require.Equal(t, unindexedError{"transfer.sender", leftOut}, x.Lacks(ofTxs("transfer.sender='user0'")))
}
