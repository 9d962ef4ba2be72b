package api

import (
	"math"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// Routes are CometBFT's own behind the gate, with what the extensions add.
func (a *API) Routes() rpc.Routes {
	env := a.environment()
	routes := rpc.Routes{Stock: env.GetRoutes(), Events: env.EventBus, Time: a.tip.ValidatorsTime}
	if a.home.Comet.RPC.Unsafe {
		env.AddUnsafeRoutes(routes.Stock)
	}
	routes.Stock["status"] = rpcserver.NewRPCFunc(a.status, "")
	// The lookups answer a lone call sooner. Any other, such as one in a batch, still goes to the same handler in the routes.
	routes.Lookups = &rpc.Lookups{ABCIQuery: env.ABCIQuery, Tx: env.Tx, TxSearch: env.TxSearch}
	routes.Shortcuts = []rpc.Shortcut{routes.Lookups.Answer}
	for _, extension := range a.extensions {
		if extension.Routes != nil {
			extension.Routes(&routes, env)
		}
	}
	if hook := a.home.Hooks.Routes; hook != nil {
		hook(routes.Stock)
	}
	if wrap := a.home.Hooks.WrapShortcut; wrap != nil {
		for i, shortcut := range routes.Shortcuts {
			routes.Shortcuts[i] = wrap(shortcut)
		}
	}
	return routes
}

// environment is what the routes are built on. The gate stands before the parts that routes use, so no route can forget it.
func (a *API) environment() *rpccore.Environment {
	env := *a.env
	for _, extension := range a.extensions {
		if extension.Env != nil {
			extension.Env(&env)
		}
	}
	env.StateStore = gatedResults{env.StateStore, a.tip}
	env.ProxyAppQuery = gatedQuery{env.ProxyAppQuery, a}
	if env.Config.MaxSubscriptionClients > 0 {
		env.Config.MaxSubscriptionClients = math.MaxInt // the server shares that many websockets out, and first come would be first served here
	}
	return &env
}

// status has a catching_up that can be believed.
func (a *API) status(call *rpctypes.Context) (*coretypes.ResultStatus, error) {
	catchingUp := a.tip.Now().Standing < tip.Current // judged first, so that the height is no older than the judgement
	status, err := a.env.Status(call)
	if err != nil {
		return nil, err
	}
	status.SyncInfo.CatchingUp = catchingUp
	if a.home.Comet.TxIndex.Indexer == "kv" { // CometBFT may have been told that there is none
		status.NodeInfo.Other.TxIndex = "on"
	}
	return status, nil
}
