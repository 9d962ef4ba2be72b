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
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/rpc"
)

func TestAWaitThatFailsReplacesOnlyItsOwnAnswer(t *testing.T) {
	batches := limitBroadcasts(func(_ context.Context, requests []request, _ func()) (verdicts []verdict) {
		for _, r := range requests {
			verdicts = append(verdicts, func() (*coretypes.ResultBroadcastTx, error) {
				return &coretypes.ResultBroadcastTx{}, map[string]error{"lost": errNoBlock}[string(r.tx)]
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
	require.Regexp(t, `^\[\{"jsonrpc":"2.0","id":1,"result":\{"code":0.*?\}\},\{"jsonrpc":"2.0","id":"b","error":.*no block is known`, ask("["+good+","+lost+"]"))
	require.Regexp(t, `^\{"jsonrpc":"2.0","id":"b","error":.*no block is known`, ask(lost))
	require.Contains(t, ask("["+strings.Repeat(good+",", 10)+good+"]"), "exceeds maximum")
}
