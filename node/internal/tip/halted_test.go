package tip

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/bytes"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"
)

// queried is a server that gives one answer to any query.
type queried struct {
	rpcclient.ABCIClient
	height int64
	err    error
}

func (q queried) ABCIQuery(context.Context, string, bytes.HexBytes) (*coretypes.ResultABCIQuery, error) {
	return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Height: q.height}}, q.err
}

func TestAServerThatRefusesTheLatestStateVouchesForNoHeight(t *testing.T) {
	require.EqualValues(t, 12, ifCurrent(t.Context(), queried{height: 12}, 12))
	require.Zero(t, ifCurrent(t.Context(), queried{height: 12, err: ErrCatchingUp}, 12))
	require.Zero(t, ifCurrent(t.Context(), queried{height: 13}, 12))
}
