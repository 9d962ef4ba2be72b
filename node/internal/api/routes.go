package api

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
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
	blocks := &largeBlocks{Blocks: env.BlockStore}
	env.BlockStore = blocks
	// CometBFT's handler drops the call's context, without which one that is held would keep its turn.
	query := func(call *rpctypes.Context, path string, data cmtbytes.HexBytes, height int64, prove bool) (*coretypes.ResultABCIQuery, error) {
		res, err := env.ProxyAppQuery.Query(call.Context(), &abci.RequestQuery{Path: path, Data: data, Height: height, Prove: prove})
		if err != nil {
			return nil, err
		}
		return &coretypes.ResultABCIQuery{Response: *res}, nil
	}
	routes := rpc.Routes{Stock: env.GetRoutes(), Time: a.tip.ValidatorsTime}
	if a.home.Comet.RPC.Unsafe {
		env.AddUnsafeRoutes(routes.Stock)
	}
	routes.Stock["status"] = rpcserver.NewRPCFunc(a.status, "")
	routes.Stock["abci_query"] = rpcserver.NewRPCFunc(query, "path,data,height,prove")
	routes.Stock["header"], routes.Stock["commit"] = rpc.BlockRoute(env, env.Header), rpc.CommitRoute(env, env.Commit)
	routes.Stock["block"], routes.Stock["block_results"] = rpc.BlockRoute(env, env.Block), rpc.BlockRoute(env, env.BlockResults)
	routes.Stock["blockchain"], routes.Stock["validators"] = rpc.BlockchainRoute(env, env.BlockchainInfo), rpc.ValidatorsRoute(env)
	routes.Stock["consensus_params"] = rpcserver.NewRPCFunc(a.consensusParams, "height", rpcserver.Cacheable("height"))
	tx := blocks.txRoute(env)
	routes.Stock["tx"] = rpcserver.NewRPCFunc(tx, "hash,prove", rpcserver.Cacheable())
	// The lookups answer a lone call sooner. Any other, such as one in a batch, still goes to the same handler in the routes.
	routes.Lookups = &rpc.Lookups{ABCIQuery: query, Tx: tx, Block: rpc.OnceStored(env, env.Block)}
	routes.Shortcuts = []rpc.Shortcut{routes.Lookups.Answer, a.holdBlockResults}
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
	env.StateStore = gatedResults{env.StateStore, a}
	env.ProxyAppQuery = gatedQuery{env.ProxyAppQuery, a}
	return &env
}

// SendClientsAway has /status say catching_up from now on, since that is what load balancers go by. All else is served as before.
func (a *API) SendClientsAway() { a.leaving.Store(true) }

// status has a catching_up that can be believed. Its latest block is the one that is vouched for, since clients go on to ask
// at that height. But a node that has halted names the block at which it did, which is what tools wait for before an upgrade.
func (a *API) status(call *rpctypes.Context) (*coretypes.ResultStatus, error) {
	var now tip.Snapshot // judged first, so that the height is no older than the judgement
	if ctx := call.Context(); rpc.InProcess(ctx) {
		now = a.tip.Now()
	} else {
		now = a.settled(ctx)
	}
	_, behind := now.Latest()
	status, err := a.env.Status(call)
	if err != nil {
		return nil, err
	}
	sync := &status.SyncInfo
	sync.CatchingUp = behind != nil && !now.HaltedWithChain() // Hermes takes the upgrade's header from no node that is catching up
	sync.CatchingUp = sync.CatchingUp || a.leaving.Load()
	if vouched := a.tip.Vouched(); sync.LatestBlockHeight > vouched && !now.Halted {
		if meta := a.env.BlockStore.LoadBlockMeta(vouched); meta == nil { // the node's first block is on its way
			sync.CatchingUp = true
		} else {
			sync.LatestBlockHeight, sync.LatestBlockTime = vouched, meta.Header.Time.Local()
			sync.LatestBlockHash, sync.LatestAppHash = meta.BlockID.Hash, meta.Header.AppHash
		}
	}
	if a.home.Comet.TxIndex.Indexer == "kv" { // CometBFT may have been told that there is none
		status.NodeInfo.Other.TxIndex = "on"
	}
	return status, nil
}

// consensusParams has a gate, since those of a block come of the one before.
func (a *API) consensusParams(call *rpctypes.Context, height *int64) (*coretypes.ResultConsensusParams, error) {
	if err := rpc.KnowsNext(a.env, height); err != nil {
		return nil, err
	}
	if vouched := a.tip.Vouched(); height == nil && a.env.BlockStore.Height() > vouched {
		height = new(max(vouched+1, a.home.Genesis.InitialHeight))
	}
	params, err := a.loadParams(call, height)
	if err == nil && params.BlockHeight > a.home.Genesis.InitialHeight {
		err = a.hold(call.Context(), params.BlockHeight-1)
	}
	return params, err
}

func (a *API) loadParams(call *rpctypes.Context, height *int64) (*coretypes.ResultConsensusParams, error) {
	for _, extension := range a.extensions {
		if extension.Params != nil {
			return extension.Params(a.env, height)
		}
	}
	return a.env.ConsensusParams(call, height)
}

// holdBlockResults answers nothing that is vouched for. It only lets the call wait without its turn, which CometBFT's handler cannot.
func (a *API) holdBlockResults(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
	var height *int64
	if len(calls) > 1 || calls[0].Method != "block_results" || !rpc.Params(calls[0], "height", &height) || height == nil || *height > a.tip.Last().Height {
		return nil
	}
	if err := a.hold(ctx, *height); err != nil {
		return []rpctypes.RPCResponse{rpc.Answer(calls[0], nil, err)}
	}
	return nil
}
