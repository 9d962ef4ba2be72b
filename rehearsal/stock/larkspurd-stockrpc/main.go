// Command larkspurd-stockrpc shows a wallet what a stock node would, in a rehearsal that no stock node could
// run. It is larkspurd-rogue, but a wallet's calls go to CometBFT's own handlers, mempool and index, with
// none of our checks in front. It must run as a standard node, and it breaks promises that those keep.
package main

import (
	"os"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	blockindex "github.com/cometbft/cometbft/state/indexer/block/kv"
	"github.com/cometbft/cometbft/state/txindex"
	"github.com/cometbft/cometbft/state/txindex/kv"

	"changeover/larkspur/daemon"
	"changeover/node/rpc"
	"changeover/rehearsal/behaviour"
	"changeover/rehearsal/rogue"
)

func main() {
	options := rogue.Options(behaviour.Watch(os.Getenv(rogue.BehaviourVariable)))
	rogueReactors, rogueRoutes := options.Reactors, options.Routes
	var stock rpccore.RoutesMap
	options.Reactors = func(comet *cmtnode.Node) map[string]p2p.Reactor {
		stock = stockRoutes(comet)
		return rogueReactors(comet)
	}
	options.Routes = func(routes *rpc.Routes) {
		for _, method := range []string{"abci_query", "broadcast_tx_sync", "tx_search"} {
			routes.Stock[method] = stock[method]
		}
		rogueRoutes(routes)
	}
	daemon.Main(options)
}

// stockRoutes feeds an index as CometBFT would, since the node has turned that off in favour of feeding its own.
func stockRoutes(comet *cmtnode.Node) rpccore.RoutesMap {
	env := must(comet.ConfigureRPC())
	db := must(cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "stock_index", Config: comet.Config()}))
	env.TxIndexer, env.BlockIndexer = kv.NewTxIndex(db), blockindex.New(db)
	if err := txindex.NewIndexerService(env.TxIndexer, env.BlockIndexer, comet.EventBus(), false).Start(); err != nil {
		panic(err)
	}
	return env.GetRoutes()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err) // the hook cannot return it
	}
	return value
}
