package api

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
	"example.org/changeover/node/internal/tip"
)

func TestANodeWithNoStateSaysSoHoweverItIsAsked(t *testing.T) {
	h := &home.Home{Comet: cmtconfig.DefaultConfig()}
	server := rpc.NewServer(h.Comet.RPC, JoiningRoutes(h, nil), cmtlog.NewNopLogger())
	for _, call := range []string{
		`"method":"broadcast_tx_sync","params":["AAEC"]`,
		`"method":"broadcast_tx_sync","params":{"tx":"AAEC"}`,
		`"method":"abci_query","params":["/store/bank/key","00","0",false]`,
		`"method":"net_info","params":[]`,
	} {
		reply := httptest.NewRecorder()
		server.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+call+`}`)))
		require.Contains(t, reply.Body.String(), tip.ErrCatchingUp.Error(), call)
	}
}
