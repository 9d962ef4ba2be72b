package node

import (
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// joiningRoutes are those of a node with no state: it says how it is getting on, and refuses the rest.
func (n *node) joiningRoutes() rpccore.RoutesMap {
	refuse := rpcserver.NewRPCFunc(func(*rpctypes.Context) (*struct{}, error) {
		return nil, fmt.Errorf("%w: this node has no state yet", ErrCatchingUp)
	}, "")
	env := &rpccore.Environment{}
	routes := env.GetRoutes()
	for name := range routes {
		routes[name] = refuse
	}
	routes["health"] = rpcserver.NewRPCFunc(env.Health, "")
	routes["status"] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultStatus, error) {
		return &coretypes.ResultStatus{
			NodeInfo: p2p.DefaultNodeInfo{DefaultNodeID: n.key.ID(), Network: n.genesis.ChainID, Moniker: n.comet.Moniker},
			SyncInfo: coretypes.SyncInfo{CatchingUp: true},
		}, nil
	}, "")
	routes[StatusRoute] = n.statusRoute()
	return routes
}

// routes are CometBFT's own, but for a catching_up that can be believed.
func (f *follower) routes(env *rpccore.Environment) rpccore.RoutesMap {
	routes := env.GetRoutes()
	if f.comet.RPC.Unsafe {
		env.AddUnsafeRoutes(routes)
	}
	if f.archive != nil {
		f.archive.Serve(routes, env)
	}
	routes["status"] = rpcserver.NewRPCFunc(func(ctx *rpctypes.Context) (*coretypes.ResultStatus, error) {
		catchingUp := !f.caughtUp() // judged first, so that the height is no older than the judgement
		status, err := env.Status(ctx)
		if err == nil {
			status.SyncInfo.CatchingUp = catchingUp
			if f.indexes() {
				status.NodeInfo.Other.TxIndex = "on"
			}
		}
		return status, err
	}, "")
	routes["broadcast_tx_sync"] = f.broadcastRoute()
	routes[StatusRoute] = f.statusRoute()
	return routes
}

func (n *node) statusRoute() *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(*rpctypes.Context) (*Status, error) {
		status := n.status()
		return &status, nil
	}, "")
}
