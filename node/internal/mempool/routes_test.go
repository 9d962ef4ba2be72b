package mempool

import (
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/rpc"
)

func TestCodeZeroIsEncodedAsCometBFTEncodesIt(t *testing.T) {
	require.Equal(t, string(rpctypes.NewRPCSuccessResponse(nil, new(Answer).brief(junk)).Result), string(encodeAccepted(junk.Key())))
}

func TestParametersAreReadAsCometBFTReadsThem(t *testing.T) {
	for _, params := range []string{`{"tx":"anVuaw=="}`, `{"tx":"anVuaw"}`, `{"tx":"an\/u"}`, `{"tx":"anVu","tx":"aw=="}`, `{"tx":""}`, `{"tx":"}"}`, `["anVu"]`, `{ "tx": "anVu" }`} {
		var quick, usual cmttypes.Tx
		call := rpctypes.RPCRequest{Params: []byte(params)}
		require.Equal(t, rpc.Params(call, "tx", &usual), readParams(call, &quick, new(bool)), params)
		require.Equal(t, string(usual), string(quick), params)
	}
}
