package api

import (
	"context"
	"strconv"
	"strings"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/admit"
	"example.org/changeover/node/internal/tip"
)

// SearchTxs answers [GetTxsEvent] by the SDK's code, but not through the application.
// That would search on after the client has gone, and hold up blocks meanwhile if the call came as an ABCI query.
func (a *API) SearchTxs(ctx context.Context, request *txtypes.GetTxsEventRequest) (reply *txtypes.GetTxsEventResponse, err error) {
	defer admit.Recover(&err)
	_ = grpc.SetHeader(ctx, metadata.Pairs(grpctypes.GRPCBlockHeightHeader, strconv.FormatInt(a.tip.Vouched(), 10))) // an ABCI query has none
	asker := a.services.WithClient(forCaller{a.services.Client, ctx})
	reply, err = authtx.NewTxServer(asker, nil, asker.InterfaceRegistry).GetTxsEvent(ctx, request)
	if words := status.Convert(err).Message(); strings.Contains(words, tip.ErrCatchingUp.Error()) { // the SDK keeps no more of the RPC's refusal
		err = status.Error(codes.Unavailable, words)
	}
	return reply, err
}

// forCaller puts back the context that the SDK drops.
type forCaller struct {
	client.CometRPC
	call context.Context //nolint:containedctx // it lasts for that one call
}

func (c forCaller) TxSearch(_ context.Context, query string, prove bool, page, perPage *int, order string) (*coretypes.ResultTxSearch, error) {
	return c.CometRPC.TxSearch(c.call, query, prove, page, perPage, order)
}

func (c forCaller) Block(_ context.Context, height *int64) (*coretypes.ResultBlock, error) {
	if err := c.call.Err(); err != nil {
		return nil, err
	}
	return c.CometRPC.Block(c.call, height)
}
