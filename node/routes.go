package node

import (
	"context"
	"encoding/json"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// joiningRoutes are those of a node with no state: it says how it is getting on, and refuses the rest.
func (n *node) joiningRoutes() rpc.Routes {
	routes := rpccore.RoutesMap{nodestatus.Route: n.statusRoute()}
	for name := range new(rpccore.Environment).GetRoutes() {
		routes[name] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*json.RawMessage, error) {
			result, err := n.answerJoining(name)
			return new(rpctypes.NewRPCSuccessResponse(nil, result).Result), err
		}, "")
	}
	// CometBFT would count a call's parameters before it reached a refusal, and its "invalid params" would be taken as final.
	whateverTheParameters := func(_ context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
		for _, call := range calls {
			result, err := n.answerJoining(call.Method)
			answers = append(answers, rpc.Answer(call, result, err))
		}
		return answers
	}
	return rpc.Routes{Stock: routes, Shortcuts: []rpc.Shortcut{whateverTheParameters}}
}

func (n *node) answerJoining(method string) (any, error) {
	switch method {
	case "health":
		return &coretypes.ResultHealth{}, nil
	case "status":
		return &coretypes.ResultStatus{
			NodeInfo: p2p.DefaultNodeInfo{DefaultNodeID: n.Key.ID(), Network: n.Genesis.ChainID, Moniker: n.Comet.Moniker},
			SyncInfo: coretypes.SyncInfo{CatchingUp: true},
		}, nil
	case nodestatus.Route:
		return new(n.status()), nil
	default:
		return nil, fmt.Errorf("%w: this node has no state yet", ErrCatchingUp)
	}
}

// routes are CometBFT's own, but for a catching_up that can be believed.
func (f *follower) routes() rpc.Routes {
	env := f.caughtUpEnvironment()
	routes := env.GetRoutes()
	if f.Comet.RPC.Unsafe {
		env.AddUnsafeRoutes(routes)
	}
	f.shelf.Serve(routes, env)
	f.serveByHash(routes, env)
	if f.GenesisIsUnverified {
		refuseGenesis(routes)
	}
	f.serveBroadcasts(routes, env)
	routes["block_search"] = rpcserver.NewRPCFunc(txindex.WholePages(env, env.BlockStore), "query,page,per_page,order_by")
	// The lookups answer a lone call sooner. Any other, such as one in a batch, still goes to the same handler in routes.
	lookups := rpc.Lookups{ABCIQuery: env.ABCIQuery, Tx: env.Tx, TxSearch: env.TxSearch}
	if f.archive != nil {
		lookups.TxSearch = f.archive.Serve(routes, env)
	}
	routes["status"] = rpcserver.NewRPCFunc(func(ctx *rpctypes.Context) (*coretypes.ResultStatus, error) {
		catchingUp := f.tip.Now().Standing < tip.Current // judged first, so that the height is no older than the judgement
		status, err := env.Status(ctx)
		if err == nil {
			status.SyncInfo.CatchingUp = catchingUp
			if f.indexes() {
				status.NodeInfo.Other.TxIndex = "on"
			}
		}
		return status, err
	}, "")
	served := rpc.Routes{Stock: routes, Shortcuts: []rpc.Shortcut{lookups.Answer}, Events: f.cmt.EventBus(), Time: f.clock.Now}
	if m, standard := f.mempool.(*stockMempool); standard {
		served.Shortcuts = append(served.Shortcuts, newBatches(m, f.Comet.RPC.MaxRequestBatchSize).answer)
	}
	if f.parts.Routes != nil {
		f.parts.Routes(f.host(), &served)
	}
	if f.Hooks.Routes != nil {
		f.Hooks.Routes(served.Stock)
	}
	if f.Hooks.WrapShortcut != nil {
		for i, shortcut := range served.Shortcuts {
			served.Shortcuts[i] = f.Hooks.WrapShortcut(shortcut)
		}
	}
	return served
}

// serveBroadcasts has CometBFT's own handlers tell the mempool whom they call it for.
func (f *follower) serveBroadcasts(routes rpccore.RoutesMap, env *rpccore.Environment) {
	envOf := func(call *rpctypes.Context) *rpccore.Environment {
		own := *env
		own.Mempool = clientsMempool{f.mempool, rpc.ClientOf(call.Context())}
		return &own
	}
	routes["broadcast_tx_async"] = broadcastRoute(envOf, (*rpccore.Environment).BroadcastTxAsync)
	routes["broadcast_tx_sync"] = broadcastRoute(envOf, (*rpccore.Environment).BroadcastTxSync)
	routes["broadcast_tx_commit"] = broadcastRoute(envOf, f.broadcastAndSubscribe)
}

// broadcastAndSubscribe gives CometBFT's handler a name of its own on the event bus. Under the client's
// address, its subscription could pass for one that the client's websocket has ended, which wanted no transactions.
func (f *follower) broadcastAndSubscribe(env *rpccore.Environment, call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTxCommit, error) {
	request := new(*call.HTTPReq)
	request.RemoteAddr = "broadcast_tx_commit for " + request.RemoteAddr
	outcome, err := env.BroadcastTxCommit(&rpctypes.Context{JSONReq: call.JSONReq, HTTPReq: request}, tx)
	if err != nil {
		return nil, err
	}
	return outcome, f.vetOutcome(rpc.ClientOf(call.Context()), tx, outcome)
}

func broadcastRoute[R any](envOf func(*rpctypes.Context) *rpccore.Environment, handle func(*rpccore.Environment, *rpctypes.Context, cmttypes.Tx) (R, error)) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (R, error) { return handle(envOf(call), call, tx) }, "tx")
}

type clientsMempool struct {
	seam.Mempool
	client fair.Client
}

func (m clientsMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), _ mempool.TxInfo) error {
	return m.CheckTxFrom(m.client, tx, callback)
}

func (n *node) statusRoute() *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(*rpctypes.Context) (*nodestatus.Status, error) {
		status := n.status()
		return &status, nil
	}, "")
}
