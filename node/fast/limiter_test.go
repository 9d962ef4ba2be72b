package fast

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/rpc"
)

func TestAWaitThatFailsReplacesOnlyItsOwnAnswer(t *testing.T) {
	batches := limitBroadcasts(func(_ context.Context, txs cmttypes.Txs, _ func()) (verdicts []verdict) {
		for _, tx := range txs {
			verdicts = append(verdicts, func() (*coretypes.ResultBroadcastTx, error) {
				return &coretypes.ResultBroadcastTx{}, map[string]error{"lost": errUnshared}[string(tx)]
			})
		}
		return verdicts
	})
	server := rpc.NewServer(cmtconfig.DefaultRPCConfig(), rpc.Routes{Shortcuts: []rpc.Shortcut{batches}}, cmtlog.NewNopLogger())
	ask := func(body string) string {
		w := httptest.NewRecorder()
		server.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		return w.Body.String()
	}
	const good, lost = `{"id":1,"method":"broadcast_tx_sync","params":["Z29vZA=="]}`, `{"id":"b","method":"broadcast_tx_sync","params":{"tx":"bG9zdA=="}}`
	require.Regexp(t, `^\[\{"jsonrpc":"2.0","id":1,"result":\{"code":0.*?\}\},\{"jsonrpc":"2.0","id":"b","error":.*too few validators`, ask("["+good+","+lost+"]"))
	require.Regexp(t, `^\{"jsonrpc":"2.0","id":"b","error":.*too few validators`, ask(lost))
	require.Contains(t, ask("["+strings.Repeat(good+",", 10)+good+"]"), "exceeds maximum")
}
