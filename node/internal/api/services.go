package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/server"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/telemetry"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/node/internal/storequery"
)

// RegisterServices adds the SDK's services for transactions, blocks and the node itself. They ask
// the node's RPC through self, and so do the servers, by the context that is returned.
func (a *API) RegisterServices(app servertypes.Application, self rpcclient.Client) (_ client.Context, err error) {
	clientCtx := a.home.ClientCtx.WithClient(self).WithChainID(a.home.Genesis.ChainID).WithHomeDir(a.home.Comet.RootDir)
	app.RegisterTxService(clientCtx)
	storequery.RegisterTendermintService(app, clientCtx)
	app.RegisterNodeService(clientCtx, a.home.SDK)
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		err = storequery.GuardServices(built.GetBaseApp())
	}
	return clientCtx, err
}

// PostSetup is a chain's own task, which runs beside the servers.
type PostSetup = func(*server.Context, client.Context, context.Context, *errgroup.Group) error

// ServeSDK serves gRPC and REST, as far as app.toml enables them, until ctx ends. postSetup may be nil.
func (a *API) ServeSDK(ctx context.Context, clientCtx client.Context, app servertypes.Application, metrics *telemetry.Metrics, postSetup PostSetup) error {
	h := a.home
	servers, ctx := errgroup.WithContext(ctx)
	grpcServer, clientCtx, err := server.StartGrpcServer(ctx, servers, h.SDK.GRPC, clientCtx, h.ServerCtx, gatedServices{app, a})
	if err != nil {
		return err
	}
	if h.SDK.API.Enable {
		rest := sdkapi.New(clientCtx, h.ServerCtx.Logger.With("module", "api-server"), grpcServer)
		for _, extension := range a.extensions {
			if extension.REST != nil {
				rest.Router.Use(func(next http.Handler) http.Handler { return extension.REST(rest, next) })
			}
		}
		app.RegisterAPIRoutes(rest, h.SDK.API)
		if h.SDK.Telemetry.Enabled {
			rest.SetTelemetry(metrics)
		}
		servers.Go(func() error { return rest.Start(ctx, h.SDK) })
	}
	if postSetup != nil {
		servers.Go(func() error { return postSetup(h.ServerCtx, clientCtx, ctx, servers) })
	}
	<-ctx.Done()
	return servers.Wait()
}

// gatedServices puts the gate before each gRPC method of an application.
type gatedServices struct {
	servertypes.Application
	api *API
}

func (g gatedServices) RegisterGRPCServerWithSkipCheckHeader(server gogogrpc.Server, skip bool) {
	g.Application.RegisterGRPCServerWithSkipCheckHeader(gatedRegistrar{server, g.api}, skip)
}

type gatedRegistrar struct {
	server gogogrpc.Server
	api    *API
}

func (g gatedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	gated := *service
	gated.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		gated.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			reply, err := g.api.overGRPC(ctx, name, decode, func(ctx context.Context, decode func(any) error) (reply any, err error) {
				asQuery(ctx, name, func() { reply, err = method.Handler(srv, ctx, decode, next) })
				return reply, err
			})
			return reply, forGRPC(err)
		}
	}
	g.server.RegisterService(&gated, implementation)
}

type grpcHandler func(ctx context.Context, decode func(any) error) (any, error)

func (a *API) overGRPC(ctx context.Context, method string, decode func(any) error, sdk grpcHandler) (reply any, err error) {
	if method == ABCIQuery { // which names its height within
		return a.interceptGRPC(ctx, method, decode, sdk)
	}
	growStack(0)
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
