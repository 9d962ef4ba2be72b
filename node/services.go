package node

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/cosmos/cosmos-sdk/server/api"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/telemetry"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/storequery"
)

// registerServices adds the SDK's services for transactions, blocks and the
// node itself, and returns the context through which they reach the node.
func (f *follower) registerServices(app servertypes.Application) (client.Context, error) {
	self, err := f.rpc.Client()
	if err != nil {
		return client.Context{}, err
	}
	clientCtx := f.ClientCtx.WithClient(servicesClient{self, f}).WithChainID(f.Genesis.ChainID).WithHomeDir(f.Comet.RootDir)
	app.RegisterTxService(clientCtx)
	storequery.RegisterTendermintService(app, clientCtx)
	app.RegisterNodeService(clientCtx, f.SDK)
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		err = storequery.GuardServices(built.GetBaseApp())
	}
	return clientCtx, err
}

// serveSDK serves gRPC and REST, as far as app.toml enables them, until ctx ends.
func (f *follower) serveSDK(ctx context.Context, clientCtx client.Context, app servertypes.Application, metrics *telemetry.Metrics) error {
	servers, ctx := errgroup.WithContext(ctx)
	grpcServer, clientCtx, err := server.StartGrpcServer(ctx, servers, f.SDK.GRPC, clientCtx, f.ServerCtx, caughtUpServices{app, f})
	if err != nil {
		return err
	}
	if f.SDK.API.Enable {
		rest := api.New(clientCtx, f.ServerCtx.Logger.With("module", "api-server"), grpcServer)
		rest.Router.Use(func(next http.Handler) http.Handler { return f.senders.noteREST(rest.GRPCGatewayRouter, next) })
		app.RegisterAPIRoutes(rest, f.SDK.API)
		if f.SDK.Telemetry.Enabled {
			rest.SetTelemetry(metrics)
		}
		servers.Go(func() error { return rest.Start(ctx, f.SDK) })
	}
	if f.options.PostSetup != nil {
		servers.Go(func() error { return f.options.PostSetup(f.ServerCtx, clientCtx, ctx, servers) })
	}
	<-ctx.Done()
	return servers.Wait()
}

// caughtUpServices has each gRPC method of an application refuse a call for the latest state while the node is catching up.
type caughtUpServices struct {
	servertypes.Application
	f *follower
}

func (g caughtUpServices) RegisterGRPCServerWithSkipCheckHeader(server gogogrpc.Server, skip bool) {
	g.Application.RegisterGRPCServerWithSkipCheckHeader(caughtUpRegistrar{server, g.f}, skip)
}

type caughtUpRegistrar struct {
	server gogogrpc.Server
	f      *follower
}

func (g caughtUpRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	gated := *service
	gated.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		gated.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			if name := "/" + service.ServiceName + "/" + method.MethodName; name != cometService+"ABCIQuery" { // which names its height within
				if err := g.f.admitQuery(name, heightNamed(ctx)); err != nil {
					return nil, status.Error(codes.Unavailable, err.Error())
				}
			}
			var sought *txtypes.GetTxRequest // if it is passed on to the SDK
			var simulated bool
			done := func() {}
			defer func() { done() }()
			reply, err := method.Handler(srv, ctx, func(request any) error {
				if err := decode(request); err != nil {
					return err
				}
				switch request := request.(type) {
				case *txtypes.SimulateRequest:
					if simulated = true; g.f.shared != nil {
						done = g.f.shared.Simulation(request.TxBytes)
					}
				case *txtypes.BroadcastTxRequest:
					done = g.f.senders.noteGRPC(ctx, request)
				case *cmtservice.ABCIQueryRequest:
					if err := g.f.admitQuery(request.Path, request.Height); err != nil {
						return err
					}
					if g.f.shared != nil {
						done = g.f.shared.DirectQuery(request.Path, request.Data)
					}
				case *txtypes.GetTxRequest:
					if err := g.f.missingTx(ctx, request); err != nil {
						return err
					}
					sought = request
				case *txtypes.GetTxsEventRequest:
					return g.f.admitSDKSearch(ctx, request)
				}
				return nil
			}, next)
			if err != nil && strings.Contains(err.Error(), ErrCatchingUp.Error()) { // from a gate further in
				return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
			}
			if err != nil && simulated && g.f.custodian != nil {
				err = urgeRefresh(err)
			}
			if sought != nil && status.Code(err) == codes.NotFound {
				err = cmp.Or(g.f.missingTx(ctx, sought), err)
			}
			return reply, err
		}
	}
	g.server.RegisterService(&gated, implementation)
}

var sequenceMismatch = regexp.MustCompile(`(account sequence mismatch, expected (\d+),) (got (\d+))`)

// urgeRefresh rewords a simulation's complaint that a sequence is too high. In the SDK's words Hermes passes over that, and
// counts on the broadcast's code 32, which a fast node never gives for it. In these it reads its sequence afresh.
func urgeRefresh(err error) error {
	failure := status.Convert(err)
	if !sequenceMismatch.MatchString(failure.Message()) || sequenceIsUsed(failure.Message()) {
		return err
	}
	return status.Error(failure.Code(), sequenceMismatch.ReplaceAllString(failure.Message(), "$1 but $3"))
}

// heightNamed reads a call's header as the SDK does. It returns 0 for the latest.
func heightNamed(ctx context.Context) int64 {
	named := metadata.ValueFromIncomingContext(ctx, grpctypes.GRPCBlockHeightHeader)
	if len(named) != 1 {
		return 0
	}
	height, _ := strconv.ParseInt(named[0], 10, 64) // the SDK refuses what is no number
	return height
}
