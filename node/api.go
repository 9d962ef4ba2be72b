package node

import (
	"context"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/storeseam"
	"example.org/changeover/node/internal/unverified"
)

// openAPI registers the SDK's services. They are queries too, so they must exist before the node makes or lets in any.
func (f *follower) openAPI(app servertypes.Application) (*api.API, client.Context, error) {
	a := api.New(f.Home, f.tip, f.env)
	f.plugInLookups(a)
	f.plugInBroadcasts(a)
	f.plugInLocks(a, app)
	a.Extend(api.Extension{Env: api.BoundListing})
	a.Extend(api.Extension{Routes: func(_ *rpc.Routes, env *rpccore.Environment) { f.gated = env }})
	a.Extend(api.Extension{Routes: func(routes *rpc.Routes, _ *rpccore.Environment) {
		if f.GenesisIsUnverified {
			unverified.RefuseGenesis(routes.Stock)
		}
	}})
	self, err := f.rpc.Client()
	if err != nil {
		return nil, client.Context{}, err
	}
	clientCtx, err := a.RegisterServices(app, self)
	if err != nil {
		return nil, client.Context{}, err
	}
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		if err := api.BoundQueries(built.GetBaseApp().GRPCQueryRouter(), f.parts.Parallel == nil); err != nil {
			return nil, client.Context{}, err
		}
	}
	return a, clientCtx, a.DateQueries(app, f.header)
}

func (f *follower) ownQueries() api.OwnQueries {
	return api.OwnQueries{AppConnQuery: f.env.ProxyAppQuery}
}

// plugInLocks has clients' queries take the application's locks.
func (f *follower) plugInLocks(a *api.API, app servertypes.Application) {
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok && f.parts.Parallel == nil {
		a.Extend(api.Extension{Env: func(env *rpccore.Environment) {
			_, chunked := app.CommitMultiStore().(storeseam.Store)
			env.ProxyAppQuery = besideBlocks{env.ProxyAppQuery, f.called, built.GetBaseApp().GRPCQueryRouter(), chunked}
		}})
		api.Intercept(a, api.Simulate, a.SimulateBetweenBlocks)
	}
	if turn := f.mempool.QueryTurn; turn != nil {
		a.Extend(api.Extension{Env: func(env *rpccore.Environment) { env.ProxyAppQuery = queryInTurn{env.ProxyAppQuery, turn} }})
	}
	if f.mempool.Services == nil {
		return
	}
	api.Intercept(a, api.Simulate, func(ctx context.Context, request *txtypes.SimulateRequest, next func(context.Context) (*txtypes.SimulateResponse, error)) (*txtypes.SimulateResponse, error) {
		if !api.OverABCI(ctx) {
			defer f.mempool.Services.Simulation(request.TxBytes)()
		}
		return next(ctx)
	})
	api.Intercept(a, api.ABCIQuery, func(ctx context.Context, request *cmtservice.ABCIQueryRequest, next func(context.Context) (*cmtservice.ABCIQueryResponse, error)) (*cmtservice.ABCIQueryResponse, error) {
		if !api.OverABCI(ctx) {
			defer f.mempool.Services.DirectQuery(request.Path, request.Data)()
		}
		return next(ctx)
	})
}

type queryInTurn struct {
	proxy.AppConnQuery
	turn func(path string) (done func())
}

func (q queryInTurn) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	defer q.turn(req.Path)()
	if err := ctx.Err(); err != nil { // the client has gone meanwhile
		return nil, err
	}
	return q.AppConnQuery.Query(ctx, req)
}

// besideBlocks answers a service's query without the lock that blocks need, as gRPC does. It reads a committed version.
// So does a query of the chunked store, such as a relayer makes for each packet's proof.
type besideBlocks struct {
	proxy.AppConnQuery
	app      abci.Application
	services *baseapp.GRPCQueryRouter
	chunked  bool
}

func (b besideBlocks) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	ofService := b.services.Route(req.Path) != nil && req.Path != api.Simulate && req.Path != api.ABCIQuery
	ofStore := b.chunked && strings.HasPrefix(strings.TrimPrefix(req.Path, "/"), baseapp.QueryPathStore+"/")
	if ofService || ofStore {
		return b.app.Query(ctx, req)
	}
	return b.AppConnQuery.Query(ctx, req)
}
