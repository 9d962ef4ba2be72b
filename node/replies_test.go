package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"
)

func TestASharedReplyIsTheOneThatEachWouldHaveHad(t *testing.T) {
	encoded, base, stock := 0, int64(1), http.NewServeMux()
	results := func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
		if *height < base || *height == 7 {
			return nil, errors.New("not here")
		}
		return &coretypes.ResultBlockResults{Height: *height, TxsResults: []*abci.ExecTxResult{{Log: "<a>"}}}, nil
	}
	rpcserver.RegisterRPCFuncs(stock, map[string]*rpcserver.RPCFunc{
		"block_results": rpcserver.NewRPCFunc(results, "height"),
		"block": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*struct{ Height *int64 }, error) {
			if encoded++; height != nil && (*height < base || *height == 7) {
				return nil, errors.New("not here")
			}
			return &struct{ Height *int64 }{height}, nil
		}, "height"),
	}, cmtlog.NewNopLogger())
	shared := shareReplies(stock, executedBlocks{func(height int64) bool { return height >= base }, results})
	ask := func(of http.Handler, call string) string {
		w := httptest.NewRecorder()
		of.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(call)))
		return w.Body.String()
	}
	const five = `{"jsonrpc":"2.0","id":12,"method":"block","params":{"height":"5"}}`
	calls := []string{
		five, "[" + five + "]", "[" + five + "," + five + "]", five[1:],
		strings.Replace(five, "12", `"mine"`, 1), strings.Replace(five, "12", "null", 1),
		strings.Replace(five, "5", "6", 1), strings.Replace(five, "5", "7", 1), strings.Replace(five, `"5"`, "null", 1),
	}
	for _, height := range []string{"5", "6", "7"} {
		calls = append(calls, strings.NewReplacer("5", height, "block", "block_results").Replace(five))
	}
	for _, base = range []int64{1, 6} {
		for _, call := range calls {
			require.Equal(t, ask(stock, call), ask(shared, call), call)
		}
	}
	before := encoded
	ask(shared, strings.Replace(five, "5", "6", 1))
	require.Equal(t, before, encoded)
}
