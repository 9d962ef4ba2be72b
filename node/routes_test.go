package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/rpc"
)

func TestANodeWithNoStateSaysSoHoweverItIsAsked(t *testing.T) {
	n := &node{Home: &home.Home{Comet: cmtconfig.DefaultConfig(), CometLog: cmtlog.NewNopLogger()}}
	n.rpc = rpc.NewServer(n.Comet.RPC, n.joiningRoutes(), n.CometLog)
	for _, call := range []string{
		`"method":"broadcast_tx_sync","params":["AAEC"]`,
		`"method":"broadcast_tx_sync","params":{"tx":"AAEC"}`,
		`"method":"abci_query","params":["/store/bank/key","00","0",false]`,
		`"method":"net_info","params":[]`,
	} {
		reply := httptest.NewRecorder()
		n.rpc.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+call+`}`)))
		require.Contains(t, reply.Body.String(), ErrCatchingUp.Error(), call)
	}
}
