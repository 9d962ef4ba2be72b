package node_test

import (
	"testing"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
)

// CosmWasm will not run a contract without one.
func TestAQueryHasABlockTimeThoughNoBlockHasComeSinceTheStart(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	restarted, absent := nodes[0], nodes[1]
	restarted.useStore(node.ChunkedStore)
	start(nodes...)
	restarted.awaitReady(3)
	absent.kill()
	restarted.stop()
	start(restarted)

	var status nodeservice.StatusResponse
	restarted.await("answer", func() bool {
		options := rpcclient.ABCIQueryOptions{Height: restarted.status().Vouched}
		answer, err := restarted.ABCIQueryWithOptions(t.Context(), "/cosmos.base.node.v1beta1.Service/Status", nil, options)
		return err == nil && answer.Response.IsOK() && status.Unmarshal(answer.Response.Value) == nil
	})
	header, err := restarted.Header(t.Context(), new(int64(status.Height)))
	require.NoError(t, err)
	require.Equal(t, header.Header.Time, *status.Timestamp)
}
