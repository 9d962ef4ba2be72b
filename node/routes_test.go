package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	"github.com/stretchr/testify/require"
)

func TestANodeWithNoStateSaysSoHoweverItIsAsked(t *testing.T) {
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, new(node).joiningRoutes(), cmtlog.NewNopLogger())
	for _, call := range []string{
		`"method":"broadcast_tx_sync","params":["AAEC"]`,
		`"method":"broadcast_tx_sync","params":{"tx":"AAEC"}`,
		`"method":"abci_query","params":["/store/bank/key","00","0",false]`,
		`"method":"net_info","params":[]`,
	} {
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+call+`}`)))
		require.Contains(t, reply.Body.String(), ErrCatchingUp.Error(), call)
	}
}
