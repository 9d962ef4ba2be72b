package node

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// joiningRoutes are those of a node with no state: it says how it is getting on, and refuses the rest.
func (n *node) joiningRoutes() rpccore.RoutesMap {
	env := &rpccore.Environment{}
	routes := env.GetRoutes()
	for name := range routes {
		routes[name] = refusal(parameterCounts[name])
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

// parameterCounts lets a refusal be reached by a call whose parameters are a list.
// CometBFT counts them first, and its "invalid params" would be taken as final.
var parameterCounts = map[string]int{
	"abci_query": 4, "block": 1, "block_by_hash": 1, "block_results": 1, "block_search": 4, "blockchain": 2,
	"broadcast_evidence": 1, "broadcast_tx_async": 1, "broadcast_tx_commit": 1, "broadcast_tx_sync": 1, "check_tx": 1,
	"commit": 1, "consensus_params": 1, "genesis_chunked": 1, "header": 1, "header_by_hash": 1,
	"tx": 2, "tx_search": 5, "unconfirmed_txs": 1, "validators": 3,
}

// refusal takes so many parameters of any kind, and says that the node is catching up.
func refusal(parameters int) *rpcserver.RPCFunc {
	takes := slices.Concat([]reflect.Type{reflect.TypeFor[*rpctypes.Context]()}, slices.Repeat([]reflect.Type{reflect.TypeFor[json.RawMessage]()}, parameters))
	gives := []reflect.Type{reflect.TypeFor[*struct{}](), reflect.TypeFor[error]()}
	refuse := reflect.MakeFunc(reflect.FuncOf(takes, gives, false), func([]reflect.Value) []reflect.Value {
		return []reflect.Value{reflect.Zero(gives[0]), reflect.ValueOf(fmt.Errorf("%w: this node has no state yet", ErrCatchingUp))}
	})
	return rpcserver.NewRPCFunc(refuse.Interface(), strings.Join(slices.Repeat([]string{"_"}, parameters), ","))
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
