// Package seam holds the interfaces through which package fast replaces parts of the standard node.
package seam

import (
	"context"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/lastblock"
	"example.org/changeover/node/internal/mempool/backends"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/rounds"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// Setup is what node.Options.Replace is given, before CometBFT is built.
type Setup struct {
	App      servertypes.Application
	Settings servertypes.AppOptions
	// Comet is a copy of config.toml, which CometBFT will be given. What is replaced is turned off here.
	Comet *cmtconfig.Config
	Data  *datadir.Data
	Tip   *tip.Tip
	// Listed reports whether the operator has named a peer in config.toml.
	Listed func(p2p.ID) bool
}

// Parts take the place of CometBFT's own. Each that is nil leaves CometBFT's where it is.
// The functions are called once CometBFT is built, and before it starts.
type Parts struct {
	// App is Setup.App as the mempool and CometBFT are to call it.
	App abci.Application
	// Parallel lifts the application's lock.
	Parallel *backends.Parallel
	// ShareWait goes with it. It is how long a broadcast waits for its block, and with 0 it waits for nothing.
	ShareWait time.Duration
	Index     func(txindex.Config) (txindex.Index, error)
	// Consensus is given CometBFT's reactor, within the hold on the old set's last block.
	// joinedNearTip is set if changesets have just brought the node to within a few blocks of the tip.
	Consensus func(cmt *comet.Node, env *rpccore.Environment, held *lastblock.Reactor, timers *rounds.Rounds, joinedNearTip bool) (Consensus, error)
	// Stopped is called after CometBFT has stopped, and before the application is closed.
	Stopped func()
}

// Consensus is what carries blocks and votes between nodes.
type Consensus interface {
	Reactor() p2p.Reactor
	// Handlers take its own protocols.
	Handlers() []mux.Handler
	// ShareFetching keeps a block from being fetched twice. Each function reports whether a height's is on its way: by the caller, or by this.
	ShareFetching(ordered func(height int64) bool) (coming func(height int64) bool)
	BlockSync() *comet.BlockSyncReactor
	// Run lasts from CometBFT's start until ctx ends.
	Run(ctx context.Context)
}
