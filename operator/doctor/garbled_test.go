package doctor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/overview"
)

// emptyCoin gives a community pool whose one coin has no fields.
type emptyCoin struct{ grpc.ClientConnInterface }

func (emptyCoin) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if pool, asked := reply.(*distributiontypes.QueryCommunityPoolResponse); asked {
		return pool.Unmarshal([]byte{0x0a, 0})
	}
	return nil
}

func TestAnAnswerThatLacksAnAmountCausesNoPanic(t *testing.T) {
	_, err := communityPool(t.Context(), emptyCoin{})
	require.ErrorContains(t, err, "garbles the community pool")
}

// A broken proxy may give an empty answer to one query.
func TestAGarbledAnswerAboutStakeIsAnError(t *testing.T) {
	node := ibcclienttest.Start(t, "alder-1")
	for path, value := range map[string][]byte{"/SupplyOf": nil, "/AnnualProvisions": nil, "/Validators": {0x0a, 2, 0x20, byte(stakingtypes.Bonded)}} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var call rpctypes.RPCRequest
			if json.Unmarshal(body, &call) == nil && bytes.Contains(body, []byte(path)) {
				_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value}}))
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.RPC}).ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		chain, err := ibcclient.Dial(node.ID(), proxy.URL)
		require.NoError(t, err)
		f := &Facts{Picture: &overview.Picture{}, Own: &Own{Operators: map[string]string{}, Commissions: map[string]float64{}}}
		require.ErrorContains(t, errors.Join(f.readStake(t.Context(), chain), f.Own.readMint(t.Context(), chain)), "garbles", path)
	}
}
