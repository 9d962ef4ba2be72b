package gather

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// withModule is an endpoint of a test chain that also answers these of the module's queries.
func withModule(t *testing.T, chain *ibcclienttest.Chain, replies map[string]proto.Message) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call rpctypes.RPCRequest
		var params struct{ Path string }
		_ = json.Unmarshal(body, &call)
		_ = json.Unmarshal(call.Params, &params)
		if reply, has := replies[strings.TrimPrefix(params.Path, "/changeover.v1.Query/")]; has {
			value, _ := proto.Marshal(reply)
			_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value}}))
		} else if response, err := http.Post("http://"+chain.RPC, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnIdleLinkIsNotBehindAfterAChangeOfPay(t *testing.T) {
	if knownbug.Open(t, "B172", "their client needs the handoff header") {
		return
	}
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	_, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	member := types.ListedValidator{Name: "Ash", Power: 1, PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKey().PubKey().Bytes()}}
	var history []types.Changeover
	for i, handoff := range []int64{1, p.A.WaitBlocks(2)} { // the chain's set is the same throughout
		pay := types.Fraction{Numerator: 1, Denominator: 5}
		pay.Numerator <<= i
		plan, err := types.NewPlan(&types.ListTerms{Validators: []types.ListedValidator{member}, Pay: pay}, types.Rules{})
		require.NoError(t, err)
		history = append(history, types.Changeover{Id: uint64(i) + 1, Plan: plan, Phase: types.PhaseSwitched, HandoffHeight: handoff})
	}
	network := networkOf(t, withModule(t, p.A, map[string]proto.Message{
		"Status":  &types.QueryStatusResponse{Height: p.A.WaitBlocks(2), Changeover: history[1]},
		"History": &types.QueryHistoryResponse{Changeovers: history},
	}))
	network.Links = []*ibcclient.Chain{p.B.Chain}

	picture, err := New(network).Take(t.Context())
	require.NoError(t, err)
	require.Len(t, picture.Links, 1, picture.Unread)
	require.Equal(t, overview.Following, picture.Links[0].State, picture.Links[0].Detail)
}
