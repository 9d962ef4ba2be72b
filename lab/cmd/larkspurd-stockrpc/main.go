// Command larkspurd-stockrpc shows a wallet what a stock node would, in a rehearsal that no stock node could
// run. It is larkspurd-rogue, but a wallet's calls go to CometBFT's own handlers, mempool and index, with
// none of our checks in front. It must run as a standard node with CometBFT's mempool, and it breaks promises that those keep.
package main

import (
	"context"
	"os"

	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/node"
)

func main() {
	hooks := rogue.Hooks(behaviour.Watch(os.Getenv(rogue.BehaviourVariable)))
	rogueReactors, rogueRoutes := hooks.Reactors, hooks.Routes
	var stock rpccore.RoutesMap
	hooks.Reactors = func(comet *cmtnode.Node) map[string]p2p.Reactor {
		env, err := comet.ConfigureRPC()
		if err != nil {
			panic(err) // the hook cannot return it
		}
		stock = env.GetRoutes()
		return rogueReactors(comet)
	}
	hooks.Routes = func(routes rpccore.RoutesMap) {
		for _, method := range []string{"abci_query", "broadcast_tx_sync", "tx_search"} {
			routes[method] = stock[method]
		}
		rogueRoutes(routes)
	}
	hooks.WrapShortcut = func(nodehooks.Shortcut) nodehooks.Shortcut { // each would answer ahead of those routes
		return func(context.Context, []rpctypes.RPCRequest) []rpctypes.RPCResponse { return nil }
	}
	daemon.Main(node.Options{}, hooks)
}
