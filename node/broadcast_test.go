package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"
)

func TestAWaitThatFailsReplacesOnlyItsOwnAnswer(t *testing.T) {
	routes := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(routes, map[string]*rpcserver.RPCFunc{
		"send": rpcserver.NewRPCFunc(func(call *rpctypes.Context, lost bool) (*struct{}, error) {
			reply := call.Context().Value(heldReplyKey{}).(*heldReply)
			reply.waits = append(reply.waits, callWait{call.JSONReq, func() error { return map[bool]error{true: errUnshared}[lost] }})
			return &struct{}{}, nil
		}, "lost"),
	}, cmtlog.NewNopLogger())
	ask := func(url, body string) string {
		w := httptest.NewRecorder()
		holdReplies(routes).ServeHTTP(w, httptest.NewRequest(http.MethodPost, url, strings.NewReader(body)))
		return w.Body.String()
	}
	const good, lost = `{"id":1,"method":"send","params":[false]}`, `{"id":"b","method":"send","params":[true]}`
	require.Regexp(t, `^\[\{"jsonrpc":"2.0","id":1,"result":\{\}\},\{"jsonrpc":"2.0","id":"b","error":.*too few validators`, ask("/", "["+good+","+lost+"]"))
	require.Regexp(t, `^\{"jsonrpc":"2.0","id":"b","error":.*too few validators`, ask("/", lost))
	require.Regexp(t, `^\{"jsonrpc":"2.0","id":-1,"error":.*too few validators`, ask("/send?lost=true", ""))
}
