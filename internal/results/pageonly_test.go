package results

import (
	"net/http"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"
)

func TestAPageHasItsResultsWheneverTheyAreDecoded(t *testing.T) {
	want := abci.ExecTxResult{Code: 5, Events: []abci.Event{{Type: "once"}}}
	encoded, err := want.Marshal()
	require.NoError(t, err)
	found, err := PageOnly(func(call *rpctypes.Context, _ string, _ bool, _, _ *int, _ string) (*coretypes.ResultTxSearch, error) {
		late, early := &abci.TxResult{Height: 1, Index: 2}, &abci.TxResult{Height: 2, Index: 1}
		require.NoError(t, Decode(call.Context(), late, encoded))
		require.NoError(t, Decode(AllDecoded(call.Context()), early, encoded))
		require.Zero(t, late.Result)
		require.Equal(t, want, early.Result)
		clear(encoded)
		return &coretypes.ResultTxSearch{Txs: []*coretypes.ResultTx{{Height: 1, Index: 2}, {Height: 2, Index: 1, TxResult: early.Result}}}, nil
	})(&rpctypes.Context{HTTPReq: new(http.Request)}, "", false, nil, nil, "")
	require.NoError(t, err)
	require.Equal(t, []abci.ExecTxResult{want, want}, []abci.ExecTxResult{found.Txs[0].TxResult, found.Txs[1].TxResult})
}
