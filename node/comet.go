package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/blocksync"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"changeover/internal/lobby"
	"changeover/node/archive"
	"changeover/node/dial"
	"changeover/node/evidence"
	rounds "changeover/node/fast/consensus"
	pool "changeover/node/fast/mempool"
	index "changeover/node/fast/txindex"
	"changeover/node/guard"
	"changeover/node/lastblock"
	"changeover/node/swarm"
	"changeover/node/tip"
)

// eventsQueued lets consensus go on while the events of a full block are matched against subscriptions.
const eventsQueued = 10_000

// follower is a node that has state, and follows the chain with CometBFT.
type follower struct {
	*node
	app     *observedApp
	cmt     *cmtnode.Node
	archive *archive.Archive // nil if it is turned off
	guard   *guard.Guard
	signer  lastblock.Signer
	// env reaches CometBFT's parts directly. Clients get them through gates.
	env       *rpccore.Environment
	shared    *sharedApp
	pool      *pool.Pool
	gossip    *pool.Reactor
	rounds    *rounds.Reactor
	peers     *tip.Reactor
	stall     *tip.Stall
	announcer *swarm.Announcer
	judge     tip.Judge
	index     *index.Index // nil if it is turned off
	reached   int64        // the anchor's height at the start
	mayLeave  atomic.Bool
	lobby     *lobby.Lobby
}

// follow runs CometBFT, the servers and the node's own duties until ctx ends.
func (n *node) follow(ctx context.Context) error {
	app, err := n.openApp()
	if err != nil {
		return err
	}
	defer app.Close()
	defer n.swarm.Offer(nil) // the store closes with the application
	if err := checkWiring(app); err != nil {
		return err
	}
	if err := n.reconcileStores(app.CommitMultiStore().LastCommitID().Version); err != nil {
		return err
	}
	shared, err := n.share(app)
	if err != nil {
		return err
	}
	f := &follower{node: n, shared: shared, pool: shared.pool, app: observe(app, shared, n.data, n.log), reached: n.ownAnchor().Height}
	f.lobby = lobby.New(n.comet.RPC.MaxOpenConnections)
	if err := f.build(ctx); err != nil {
		return err
	}
	if err := f.openIndex(); err != nil {
		return err
	}
	// The SDK's services are queries too, so they must exist before the node makes or lets in any.
	clientCtx, err := f.registerServices(app)
	if err != nil {
		return err
	}
	if err := f.startComet(); err != nil {
		return err
	}
	defer f.stopComet()

	ctx, cancel := context.WithCancel(ctx)
	var duties sync.WaitGroup
	defer duties.Wait()
	defer cancel()
	for _, duty := range []func(context.Context){
		f.watchPeers, f.keepUp, f.reviveConsensus, f.renewAnchor, f.scrub, f.answerDuty, f.tendMempool, f.dropSetAside,
		f.stall.Run, f.keepIndex, f.trimConsensusLog,
	} {
		duties.Go(func() { duty(ctx) })
	}
	return f.serve(ctx, clientCtx, app)
}

// build puts the CometBFT node together, and replays what the application lacks.
func (f *follower) build(ctx context.Context) (err error) {
	if f.guard, err = f.openSigner(); err != nil {
		return err
	}
	var app abci.Application = f.app
	databases := cmtconfig.DBProvider(f.data.CometDB)
	if f.config.Archive {
		if f.archive, err = f.openArchive(); err != nil {
			return err
		}
		app, databases = f.archive.Record(app), f.archive.Databases(databases)
	}
	app, databases = evidence.Wrap(app, databases, f.cometLog.With("module", "evidence"))
	if f.options.WrapApp != nil {
		app = f.options.WrapApp(app)
	}

	// CometBFT does not fetch state, serve the RPC or hold transactions: we do.
	config, stateSync, rpc, waiting, timers := *f.comet, *f.comet.StateSync, *f.comet.RPC, *f.comet.Mempool, *f.comet.Consensus
	config.StateSync, config.RPC, config.Mempool, config.Consensus = &stateSync, &rpc, &waiting, &timers
	stateSync.Enable, waiting.Type = false, cmtconfig.MempoolTypeNop
	timers.CreateEmptyBlocks, timers.CreateEmptyBlocksInterval = true, 0 // it could not tell when there is something to put in one
	config.EventBusBufferCapacity = max(config.EventBusBufferCapacity, eventsQueued)
	if f.indexes() {
		config.TxIndex, config.Storage = &cmtconfig.TxIndexConfig{Indexer: "null"}, cmtconfig.DefaultStorageConfig() // ours reads the results
	}
	f.cmt, err = cmtnode.NewNodeWithContext(ctx, &config, f.guard, f.key, proxy.NewConnSyncLocalClientCreator(app),
		func() (*cmttypes.GenesisDoc, error) { return f.genesis, nil },
		databases, cmtnode.DefaultMetricsProvider(config.Instrumentation), f.cometLog)
	if err != nil {
		return err
	}
	rpc.ListenAddress = ""
	if f.env, err = f.cmt.ConfigureRPC(); err != nil {
		return err
	}
	f.env.Mempool, f.env.ProxyAppQuery = asMempool{pool: f.pool}, directQuery{f.env.ProxyAppQuery, app}
	if err := f.openPool(); err != nil {
		return err
	}
	return f.addReactors()
}

// addReactors adds our own reactors, and wraps those of CometBFT that we listen in on.
func (f *follower) addReactors() error {
	f.peers = tip.NewReactor(f.blockSync(), func() int64 { return f.app.progress().Height })
	f.announcer = swarm.NewAnnouncer(f.swarmPort)
	reactors := map[string]p2p.Reactor{"BLOCKSYNC": f.peers, "STATESYNC": f.holdBlocks(), "MEMPOOL": f.gossip, swarm.ReactorName: f.announcer}
	f.stall = tip.NewStall(f.env.PubKey.Address(), f.view, f.env.StateStore)
	reactors["STALL"] = f.stall
	reactors[dial.StraysName] = dial.Strays()
	state := f.env.ConsensusState.(*consensus.State)
	rounds.SkipAbsent(state, f.comet.Consensus.TimeoutPropose, f.cometLog.With("module", "consensus"))
	f.signer = f.readinessSigner()
	held := lastblock.NewReactor(f.cmt.ConsensusReactor(), state, f.cmt.BlockStore(), f.signer)
	f.rounds = rounds.NewReactor(held, state, f.cmt.BlockStore(), f.env.PubKey, dial.Listed(f.comet.P2P))
	reactors["CONSENSUS"] = f.rounds
	if f.archive != nil {
		reactors[archive.ReactorName] = f.archive.Reactor()
	}
	cmtnode.CustomReactors(reactors)(f.cmt)
	if err := f.guard.Attach(f.cmt); err != nil {
		return err
	}
	if f.options.Reactors != nil {
		cmtnode.CustomReactors(f.options.Reactors(f.cmt))(f.cmt)
	}
	return nil
}

// skipsBlockSync is true of a node that changesets have just brought near the tip. Block sync would first wait
// three seconds, and each block made meanwhile must be executed. But consensus fetches blocks one by one, which
// may not overtake a fast chain, and only block sync can fetch vote extensions.
func (f *follower) skipsBlockSync() bool {
	const unhurried = 750 * time.Millisecond
	return f.joinedNearTip && f.comet.Consensus.TimeoutCommit >= unhurried && f.cmt.ConsensusReactor().WaitSync() &&
		f.env.ConsensusState.GetState().ConsensusParams.ABCI.VoteExtensionsEnableHeight == 0
}

// blockSync returns CometBFT's reactor or, if the node is to skip it, one that only serves peers.
func (f *follower) blockSync() *blocksync.Reactor {
	if !f.skipsBlockSync() {
		return f.cmt.Switch().Reactor("BLOCKSYNC").(*blocksync.Reactor)
	}
	state := f.env.ConsensusState.GetState()
	reader := sm.NewBlockExecutor(f.env.StateStore, f.cometLog, nil, nil, nil, f.cmt.BlockStore()) // serving only reads its store
	serving := blocksync.NewReactor(state, reader, f.cmt.BlockStore(), false, blocksync.NopMetrics(), state.LastBlockHeight)
	serving.SetLogger(f.cometLog.With("module", "blocksync"))
	return serving
}

func (f *follower) openArchive() (*archive.Archive, error) {
	db, err := f.data.CometDB(&cmtconfig.DBContext{ID: "archive", Config: f.comet})
	if err != nil {
		return nil, err
	}
	return archive.Open(db, archive.AppLedger(f.app.Query), archive.Config{Since: f.config.ArchiveSince}, f.cometLog.With("module", "archive"))
}

func (f *follower) openSigner() (*guard.Guard, error) {
	config, err := guard.Open(f.comet, f.genesis.ChainID, f.cometLog)
	if err != nil {
		return nil, err
	}
	SyncConfig(f.comet.RootDir) // the key may be new
	if f.options.WrapSigner != nil {
		config.Signer = f.options.WrapSigner(config.Signer)
	}
	return guard.New(config)
}

func (f *follower) startComet() error {
	if err := f.cmt.Start(); err != nil {
		return err
	}
	if f.skipsBlockSync() {
		const skipWAL = true // as after any state sync
		f.rounds.SwitchToConsensus(f.env.ConsensusState.GetState(), skipWAL)
	}
	f.following.Store(f)
	return nil
}

// stopComet takes no more transactions, hands on those that it has, and stops.
func (f *follower) stopComet() {
	f.rpc.close()
	f.handOnMempool()
	if err := f.cmt.Stop(); err != nil {
		f.log.Error("Cannot stop CometBFT", "err", err)
	}
	f.shared.abandonProposal()
}

// serve answers clients until ctx ends.
func (f *follower) serve(ctx context.Context, clientCtx client.Context, app servertypes.Application) error {
	env := f.gatedEnvironment()
	routes := f.routes(env)
	if f.options.Routes != nil {
		f.options.Routes(env, routes)
	} else { // a program's own routes may not always give the same answer
		f.rpc.blocks = newExecutedBlocks(env, func(height int64) bool {
			return height >= f.cmt.BlockStore().Base() && height <= f.app.progress().Height
		})
	}
	f.rpc.serve(f.comet.RPC, routes, f.cmt.EventBus(), f.cometLog)
	return f.serveSDK(ctx, clientCtx, app)
}
