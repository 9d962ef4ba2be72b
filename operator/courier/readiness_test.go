package courier

import (
	"testing"

	"github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestAGasPriceBelowAnEndpointsLeastIsFoundBeforehand(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	for least, want := range map[string]error{"": nil, "0.001stake,5other": nil, "0.002stake": ErrLowGasPrice, "0.0001other": ErrLowGasPrice} {
		config, err := (&node.ConfigResponse{MinimumGasPrice: least}).Marshal()
		require.NoError(t, err)
		endpoint := inFrontOf(t, chain.RPC, func(q *question) any {
			if q.Params["path"] == "/cosmos.base.node.v1beta1.Service/Config" {
				return queryResult(config)
			}
			return nil
		})
		verdicts, err := Config{Chain: endpoints(t, chain.ID(), fundedKey, endpoint)}.CheckFunds(t.Context())
		require.NoError(t, err)
		require.ErrorIs(t, verdicts[chain.ID()], want, least)
	}
}
