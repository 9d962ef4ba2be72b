package api

import (
	"context"
	"strconv"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/node/internal/storequery"
	"example.org/changeover/node/internal/tip"
)

// RegisterServices adds the SDK's services for transactions, blocks and the node itself. They ask
// the node's RPC through self, and so do the servers, by the context that is returned.
func (a *API) RegisterServices(app servertypes.Application, self rpcclient.Client) (_ client.Context, err error) {
	clientCtx := a.home.ClientCtx.WithClient(self).WithChainID(a.home.Genesis.ChainID).WithHomeDir(a.home.Comet.RootDir)
	a.services = clientCtx
	app.RegisterTxService(clientCtx)
	storequery.RegisterTendermintService(app, clientCtx.WithClient(storedBlocks{self, a.env.BlockStore}))
	app.RegisterNodeService(clientCtx, a.home.SDK)
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		err = storequery.GuardServices(built.GetBaseApp())
	}
	return clientCtx, err
}

type grpcHandler func(ctx context.Context, decode func(any) error) (any, error)

func (a *API) overGRPC(ctx context.Context, method string, decode func(any) error, sdk grpcHandler) (reply any, err error) {
	if ctx = tip.Patient(ctx); method == ABCIQuery { // which names its height within
		return a.interceptGRPC(ctx, method, decode, sdk)
	}
	if method != BroadcastTx { // thousands of which wait at once, and none reaches the SDK
		growStack(0)
	}
	named := heightNamed(ctx)
	err = a.gate(ctx, method, named, func(height int64) (err error) {
		if height != named {
			given, _ := metadata.FromIncomingContext(ctx)
			header := given.Copy()
			header.Set(grpctypes.GRPCBlockHeightHeader, strconv.FormatInt(height, 10))
			ctx = metadata.NewIncomingContext(ctx, header)
		}
		reply, err = a.interceptGRPC(ctx, method, decode, sdk)
		return err
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// growStack does in one step what the SDK would have Go do in several, each of which copies every frame. A call by gRPC has a new goroutine.
//
//go:noinline
func growStack(at int) byte {
	var room [40 << 10]byte
	return room[at]
}

func (a *API) interceptGRPC(ctx context.Context, method string, decode func(any) error, sdk grpcHandler) (any, error) {
	chain := a.interceptors[method]
	if len(chain) == 0 {
		return sdk(ctx, decode)
	}
	request := chain[0].newRequest()
	if err := decode(request); err != nil {
		return nil, err
	}
	return intercept(ctx, chain, request, func(ctx context.Context) (any, error) {
		return sdk(ctx, func(into any) error {
			chain[0].copyRequest(into, request)
			return nil
		})
	})
}

func (a *API) gateABCIQuery(
	ctx context.Context, request *cmtservice.ABCIQueryRequest, next func(context.Context) (*cmtservice.ABCIQueryResponse, error),
) (reply *cmtservice.ABCIQueryResponse, err error) {
	err = a.gate(ctx, request.Path, request.Height, func(height int64) (err error) {
		request.Height = height
		reply, err = next(context.WithValue(ctx, innerPath{}, request.Path))
		return err
	})
	return reply, err
}

// heightNamed reads a call's header as the SDK does. It returns 0 for the latest, and less for what the SDK refuses.
func heightNamed(ctx context.Context) int64 {
	named := metadata.ValueFromIncomingContext(ctx, grpctypes.GRPCBlockHeightHeader)
	if len(named) != 1 {
		return 0
	}
	height, err := strconv.ParseInt(named[0], 10, 64)
	if err != nil {
		return -1
	}
	return height
}
