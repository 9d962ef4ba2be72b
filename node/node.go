package node

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/multistore"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/derived"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/migrate"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/statesync/swarm"
)

// node is what lasts for the whole of a process, with state or without.
type node struct {
	*home.Home
	options   Options
	newApp    servertypes.AppCreator
	rpc       *rpc.Server
	chunked   *multistore.Store // nil unless it is open
	swarm     *swarm.Server
	swarmPort int // zero if it is not served
	hold      *pruningLimit
	fetched   swarm.Progress
	arrival   arrival
	following atomic.Pointer[follower] // nil until CometBFT runs
}

// arrival is how this process came by its state. It is zero if it simply opened what was on the disk.
type arrival struct {
	verified bool // every chunk of it
	nearTip  bool

	extensionsChecked bool
	skipFailed        bool
}

func newNode(h *home.Home, newApp servertypes.AppCreator, options Options) *node {
	n := &node{Home: h, newApp: newApp, options: options}
	n.hold = &pruningLimit{listed: n.Listed, limit: n.Settings.HoldBlocks, needs: map[p2p.ID]need{}}
	n.swarm = swarm.NewServer(n.Genesis.ChainID, swarmHost{n}, n.Settings.HoldBlocks)
	n.rpc = rpc.NewServer(n.Comet.RPC, api.JoiningRoutes(h, n.status), n.CometLog)
	if n.Settings.RPCPublicShare > 0 {
		n.rpc.LimitPublic(n.Settings.RPCPublicShare)
	}
	return n
}

// run takes the node through its life, until ctx ends.
func (n *node) run(ctx context.Context) error {
	// The RPC's address is taken first: a second node in the same home stops here.
	if err := n.rpc.Listen(); err != nil {
		return err
	}
	defer n.rpc.Close()
	stopMetrics, err := n.serveMetrics()
	if err != nil {
		return err
	}
	defer stopMetrics()

	if err := n.Recovery.CheckDiskSpace(); err != nil {
		return err
	}
	go n.Recovery.WatchDiskSpace(ctx)
	go n.tuneMemory(ctx)
	if err := n.Recovery.CheckData(string(server.GetAppDBBackend(n.ServerCtx.Viper))); err != nil {
		return fmt.Errorf("check the data: %w", err)
	}
	defer n.Data.Close()
	defer n.closeChunked() //nolint:errcheck // every commit is already durable
	if err := migrate.Run(ctx, n.Home); err != nil {
		return err
	}
	if err := n.serveSwarm(ctx); err != nil {
		return err
	}
	if err := n.giveUpIfRefuted(ctx); err != nil {
		return err
	}
	if err := n.skipIfFarBehind(ctx); err != nil {
		return fmt.Errorf("catch up: %w", err)
	}
	if err := n.joinIfEmpty(ctx); err != nil {
		return fmt.Errorf("fetch the state: %w", err)
	}
	if err := n.dropRefutation(); err != nil {
		return err
	}
	return n.followOrMend(ctx)
}

// followOrMend also covers a block that has failed while the node ran, since the next start executes that again.
func (n *node) followOrMend(ctx context.Context) error {
	defer func() {
		if cause := recover(); cause != nil {
			n.mendAnyHole(cause)
			panic(cause)
		}
	}()
	err := n.follow(ctx)
	if err != nil && ctx.Err() == nil && n.following.Load() == nil {
		n.mendAnyHole(err)
	}
	return err
}

// follow opens the application, and follows the chain until ctx ends.
func (n *node) follow(ctx context.Context) error {
	if err := n.dropUnfinishedCommit(); err != nil {
		return err
	}
	if err := n.rollBackSnapshots(); err != nil {
		return fmt.Errorf("roll back the snapshots: %w", err)
	}
	app, err := n.openWholeApp(ctx)
	if err != nil {
		return err
	}
	n.Data.KeepOpen()
	defer app.Close()
	defer n.swarm.Offer(nil) // the store closes with the application
	if err := checkWiring(app); err != nil {
		return err
	}
	if err := n.Recovery.Reconcile(n.Genesis.InitialHeight, n.executedHeight(app)); err != nil {
		return err
	}
	if err := n.truncateDerived(); err != nil {
		return fmt.Errorf("take out what came of blocks that were rolled back: %w", err)
	}
	if err := n.takeParamsFromState(app); err != nil {
		return err
	}
	f := &follower{
		Home: n.Home, options: n.options, rpc: n.rpc, hold: n.hold, swarm: n.swarm, swarmPort: n.swarmPort, arrival: n.arrival,
		started: time.Now(), reached: n.Anchor.Read().Height, waiters: rpc.NewWaiters(n.Comet.RPC.MaxOpenConnections),
	}
	return f.run(ctx, app, func(routes rpc.Routes) {
		n.following.Store(f)
		routes.Stock[nodestatus.Route] = api.StatusRoute(n.status)
		n.rpc.Serve(routes)
	})
}

// truncateDerived comes before any block is executed again.
func (n *node) truncateDerived() error {
	states, _, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	return derived.TruncateAbove(n.Home, state.LastBlockHeight)
}

// genesisLacksState reports whether the genesis file only names a finished state, by its app hash, as that of a
// shadow fork does. A node that has lost that state cannot start from genesis.
func (n *node) genesisLacksState() bool {
	return len(n.Genesis.AppHash) > 0 && string(n.Genesis.AppState) == "{}"
}

// executedHeight is the last block that the application has executed: none, if it holds the state that the genesis file names.
func (n *node) executedHeight(app servertypes.Application) int64 {
	last := app.CommitMultiStore().LastCommitID()
	if n.genesisLacksState() && last.Version == n.Genesis.InitialHeight-1 && bytes.Equal(last.Hash, n.Genesis.AppHash) {
		return 0
	}
	return last.Version
}
