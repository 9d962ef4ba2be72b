package node_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testport"
	"example.org/changeover/node"
)

const floodedDaemon = "flooded"

func init() {
	if os.Getenv(daemonVariable) == floodedDaemon {
		node.FloodVetting()
	}
}

func (p *process) codeByREST(address string, tx []byte) uint32 {
	var reply struct {
		Response *struct{ Code uint32 } `json:"tx_response"`
	}
	body := fmt.Sprintf(`{"tx_bytes":%q,"mode":"BROADCAST_MODE_SYNC"}`, base64.StdEncoding.EncodeToString(tx))
	p.await("answer a broadcast by REST", func() bool {
		request, err := http.NewRequestWithContext(p.t.Context(), http.MethodPost, "http://"+address+"/cosmos/tx/v1beta1/txs", strings.NewReader(body))
		require.NoError(p.t, err)
		res, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer res.Body.Close()
		return json.NewDecoder(res.Body).Decode(&reply) == nil && reply.Response != nil
	})
	return reply.Response.Code
}

func TestAWalletGetsItsCodeByGRPCAndRESTThoughOthersFloodThem(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		p, rest, saved := nodes[0], testport.Reserve(t), payment(t, 1)
		p.kind = floodedDaemon
		settings, _ := os.ReadFile(p.path("config", "app.toml")) // a fast node has none
		settings = fmt.Appendf(settings, "\n[api]\nenable = true\naddress = 'tcp://%s'\n", rest)
		require.NoError(t, os.WriteFile(p.path("config", "app.toml"), settings, 0o600))
		start(p)
		require.Zero(t, p.codeByREST(rest, saved))
		p.awaitSaved(saved)

		late, owed := larkspurtest.Payment(t, people, 1, 7, 0), sdkerrors.ErrWrongSequence.ABCICode()
		require.Equal(t, owed, p.codeByREST(rest, late))
		require.Equal(t, owed, p.codeByGRPC(late, txtypes.BroadcastMode_BROADCAST_MODE_SYNC))
	})
}
