package vouch

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

type oneResult struct{ abci.Application }

func (oneResult) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Code: 5}}}, nil
}

// The store writes that field while the witness hashes.
func TestTheListOfResultsIsReadBeforeTheBlockReturns(t *testing.T) {
	w := New("chain", tip.New(0), "", nil)
	res, err := w.Observe(oneResult{}).FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	want := cmttypes.NewResults(res.TxResults).Hash()
	res.TxResults = nil
	require.Equal(t, want, w.executed.Load().resultsHash())
}
