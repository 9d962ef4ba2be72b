package node_test

import (
	"testing"

	cmtclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node"
)

type storeAnswer struct {
	refused bool
	value   string
}

// askStore returns an answer by each route. REST goes by gRPC's.
func (p *process) askStore(path string, data []byte, height int64) map[string]storeAnswer {
	t, request := p.t, &cmtservice.ABCIQueryRequest{Path: path, Data: data, Height: height}
	plain, err := p.ABCIQueryWithOptions(t.Context(), path, data, cmtclient.ABCIQueryOptions{Height: height})
	require.NoError(t, err)

	encoded, err := request.Marshal()
	require.NoError(t, err)
	outer, err := p.ABCIQuery(t.Context(), "/cosmos.base.tendermint.v1beta1.Service/ABCIQuery", encoded)
	require.NoError(t, err)
	require.Zero(t, outer.Response.Code, outer.Response.Log)
	var nested cmtservice.ABCIQueryResponse
	require.NoError(t, nested.Unmarshal(outer.Response.Value))

	conn, err := grpc.NewClient(p.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
	require.NoError(t, err)
	defer conn.Close()
	served, err := cmtservice.NewServiceClient(conn).ABCIQuery(t.Context(), request)
	require.NoError(t, err)

	return map[string]storeAnswer{
		"the RPC":                {plain.Response.IsErr(), string(plain.Response.Value)},
		"the service by the RPC": {nested.Code != 0, string(nested.Value)},
		"gRPC":                   {served.Code != 0, string(served.Value)},
	}
}

func TestStockIAVLAnswersForTheHeightThatIsNamedByEveryRoute(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		stock, chunked := nodes[0], nodes[1]
		stock.useStore(node.StockStore)
		start(nodes...)
		stock.awaitReady(5)
		chunked.awaitReady(5)

		headers := []byte{0x50} // of which x/staking adds one in each block
		want := chunked.askStore("/store/staking/subspace", headers, 3)
		require.NotEqual(t, want, chunked.askStore("/store/staking/subspace", headers, 4))
		for _, path := range []string{"/store/staking/subspace", "store/staking/subspace"} {
			assert.Equal(t, want, stock.askStore(path, headers, 3), "V32")
		}
		for route, latest := range stock.askStore("/store/staking/subspace", headers, 0) {
			assert.Greater(t, len(latest.value), len(want[route].value), route)
		}
		for _, path := range []string{"/store/staking/key", "/store/staking/subspace"} {
			for route, answer := range stock.askStore(path, headers, 1_000_000) {
				assert.True(t, answer.refused, "V33: %s by %s", path, route)
			}
		}
	})
}
