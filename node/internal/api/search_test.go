package api

import (
	"context"
	"errors"
	"testing"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

// abandoned is an RPC whose client leaves during the search.
type abandoned struct {
	client.CometRPC
	leave func()
}

func (c abandoned) TxSearch(ctx context.Context, _ string, _ bool, _, _ *int, _ string) (*coretypes.ResultTxSearch, error) {
	c.leave()
	return nil, errors.Join(errors.New("the search has ended"), ctx.Err())
}

func TestTheSDKsSearchEndsWithItsCaller(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	a := &API{tip: tip.New(1), services: client.Context{Client: abandoned{leave: leave}}}
	_, err := a.SearchTxs(ctx, &txtypes.GetTxsEventRequest{Query: "tx.height>0"})
	require.ErrorContains(t, err, context.Canceled.Error())
}
