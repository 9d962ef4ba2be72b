// Package backends chooses what holds a node's transactions, and so how its application is locked. See ../README.md.
package backends

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/appside"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/mempool/stock"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/tip"
)

// Backend is either of them, as the whole node uses it.
type Backend interface {
	mempool.Backend
	// Mempool is for the RPC's routes that list what waits. No transaction enters by it.
	cmtmempool.Mempool
	// Check says what Admit would, and keeps nothing.
	Check(tx cmttypes.Tx) error
	// Open reports whether it has a state to check transactions against.
	Open() bool
	Reactor() p2p.Reactor
	// Run lasts from CometBFT's start until ctx ends.
	Run(ctx context.Context)
	SubmitHeartbeat(tx []byte) error
	// StandBy is told after each block whether the node is a bystander.
	StandBy(bool)
	// HandOn gives peers what they may lack, before a clean stop.
	HandOn()
}

// Services readies the application for the calls by gRPC that go straight to BaseApp. Each done is called after the call.
type Services interface {
	Simulation(tx []byte) (done func())
	// DirectQuery is for the service ABCIQuery.
	DirectQuery(path string, data []byte) (done func())
}

// SharedApp is an application that does its own locking, so that its callers need not all take turns.
type SharedApp interface {
	abci.Application
	Services
}

// Parallel is the fast node's use of the pool: checks run beside each other, and beside blocks.
type Parallel struct {
	// BlockBytes is the size at which a proposal is full.
	BlockBytes int
	// Share puts its own locks in the place of the application's.
	Share func(abci.Application, *baseapp.BaseApp, *pool.Pool) SharedApp
}

// Mempool is the backend that was chosen, with the application as that needs it to be called.
type Mempool struct {
	// Backend is nil until [Mempool.Connect].
	Backend
	// App is what CometBFT is to call.
	App abci.Application
	// Services is nil if those calls need nothing.
	Services Services
	// QueryTurn is called before each query of a client's, and done after it. It is nil if App is a SharedApp.
	QueryTurn func(path string) (done func())

	budget  *budget.Budget
	lock    *turns.App // nil if App is a SharedApp
	turn    sync.Mutex // keeps all but one caller of AppTurn from waiting for that, ahead of a block
	connect func(*comet.Node, *rpccore.Environment) (Backend, error)
	front   *mempool.Front
	leaving mempool.Drain
	metrics *cmtmempool.Metrics
}

// Choose comes before CometBFT is built, and changes its copy of the settings. called is built, as CometBFT would call it.
// parallel is nil unless the fast node's mempool is on.
func Choose(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, built servertypes.Application, called abci.Application, parallel *Parallel) (*Mempool, error) {
	blocks := budget.New(config.Consensus.TimeoutCommit)
	timed := blocks.Time(called)
	if app, ok := built.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		_ = cosmos.DuringOptimistic(app.GetBaseApp(), timed.Ahead) // most applications execute no proposals
	}
	m, err := choose(h, chain, config, built, timed, parallel, blocks)
	if err == nil {
		m.budget = blocks
	}
	return m, err
}

func choose(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, built servertypes.Application, called abci.Application, parallel *Parallel, blocks *budget.Budget) (*Mempool, error) {
	base, unsuited := pool.Suits(built)
	if h.Settings.Mempool == home.StockMempool {
		unsuited = fmt.Errorf("[changeover] has mempool = %q", home.StockMempool)
	}
	switch appSide := appSideMempool(h, chain, config, built, called, blocks); {
	case parallel != nil && unsuited != nil:
		return nil, fmt.Errorf("app.toml, [changeover.fast]: mempool is on, but %w: set it to false", unsuited)
	case appSide != nil:
		return appSide, nil
	case config.Mempool.Type == appside.Type:
		return nil, errors.New(`config.toml, [mempool]: type is "app", but the application does not handle ReapTxs: set it to "flood"`)
	case parallel != nil:
		return parallelPool(h, chain, config, base, called, parallel, blocks), nil
	case config.Mempool.Type == cmtconfig.MempoolTypeNop:
		return nil, errors.New(`config.toml, [mempool]: heartbeats travel on the mempool's channel, so type must be "flood"`)
	case unsuited != nil:
		h.Log.Info("Using CometBFT's mempool", "reason", unsuited)
		return stockMempool(h, chain, config, built, called, blocks), nil
	default:
		return serialPool(h, chain, config, base, called, blocks), nil
	}
}

func limitsOf(config *cmtconfig.Config, blockBytes int, blocks *budget.Budget) pool.Limits {
	own := config.Mempool
	return pool.Limits{Txs: own.Size, Bytes: int(own.MaxTxsBytes), TxBytes: own.MaxTxBytes, BlockBytes: blockBytes, Budget: blocks}
}

func serialPool(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, base *baseapp.BaseApp, called abci.Application, blocks *budget.Budget) *Mempool {
	p, lock := pool.New(base, h.ClientCtx.Codec, limitsOf(config, cmttypes.MaxBlockSizeBytes, blocks)), turns.NewApp()
	p.TakeTurns(lock, h.ClientCtx.TxConfig.TxDecoder(), config.Mempool.Recheck)
	app := pool.SerialApp{App: p.Wrap(called)}
	return &Mempool{App: app, Services: app, QueryTurn: lock.Query, lock: lock, connect: connectPool(h, chain, config, p, true)}
}

func parallelPool(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, base *baseapp.BaseApp, called abci.Application, parallel *Parallel, blocks *budget.Budget) *Mempool {
	config.Consensus.CreateEmptyBlocks, config.Consensus.CreateEmptyBlocksInterval = true, 0 // the fast node's timers count on them
	limits := limitsOf(config, parallel.BlockBytes, blocks)
	limits.NoPadding = true
	p := pool.New(base, h.ClientCtx.Codec, limits)
	app := parallel.Share(p.Wrap(called), base, p)
	return &Mempool{App: app, Services: app, connect: connectPool(h, chain, config, p, false)}
}

func connectPool(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, p *pool.Pool, uniform bool) func(*comet.Node, *rpccore.Environment) (Backend, error) {
	config.Mempool.Type = cmtconfig.MempoolTypeNop
	return func(_ *comet.Node, env *rpccore.Environment) (Backend, error) {
		state, err := env.StateStore.Load()
		if err == nil && config.Consensus.WaitForTxs() {
			err = comet.SetTxNotifier(env.ConsensusState.(*comet.Consensus), p)
		}
		if err != nil {
			return nil, err
		}
		isFollowing := lately(func() bool { return chain.Now().Standing >= tip.Following })
		return pool.Connect(p, state, pool.Gossip{
			Interval: min(max(config.Consensus.TimeoutCommit/12, 2*time.Millisecond), 40*time.Millisecond),
			Silent:   !config.Mempool.Broadcast,
			Uniform:  uniform,
			Ready:    func() bool { return p.Open() && isFollowing() },
			Listed:   h.Listed,
		})
	}
}

// lately takes a yes to last for a moment. Gossip asks for each message and each transaction, and promises nobody anything.
func lately(is func() bool) func() bool {
	const moment = 100 * time.Millisecond
	var until atomic.Int64
	began := time.Now()
	return func() bool {
		now := time.Since(began)
		if now >= time.Duration(until.Load()) && is() {
			until.Store(int64(now + moment))
		}
		return now < time.Duration(until.Load())
	}
}

func stockMempool(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, built servertypes.Application, called abci.Application, blocks *budget.Budget) *Mempool {
	lock := turns.NewApp()
	backend, app := stock.New(built, called, stock.Config{
		Mempool: config.Mempool, Budget: blocks, Lock: lock, Tip: chain, Listed: h.Listed,
		Claims: func(tx []byte) []mempool.Claim { return pool.Claims(h.ClientCtx.TxConfig.TxDecoder(), tx) },
	})
	connect := func(cmt *comet.Node, env *rpccore.Environment) (Backend, error) {
		return backend, backend.Connect(cmt, env.StateStore)
	}
	return &Mempool{App: app, QueryTurn: lock.Query, lock: lock, connect: connect}
}

// TakesAnyOrder reports whether a transaction may come before its predecessor.
func (m *Mempool) TakesAnyOrder() bool {
	_, isPool := m.Backend.(*pool.Backend)
	return isPool
}

// Checking reports whether transactions are in line for the application.
func (m *Mempool) Checking() bool {
	backend, isPool := m.Backend.(*pool.Backend)
	return isPool && backend.Checking()
}

// AppTurn comes before the front end calls the application's own code, and done after it.
func (m *Mempool) AppTurn() (done func()) {
	if m.lock == nil {
		return func() {}
	}
	m.turn.Lock()
	defer m.turn.Unlock()
	return m.lock.Check()
}

// Connections are CometBFT's to an application, which is [Mempool.App] or something around it.
func (m *Mempool) Connections(app abci.Application) proxy.ClientCreator {
	if m.lock == nil {
		return proxy.NewConnSyncLocalClientCreator(app)
	}
	return m.lock.Connections(app)
}

// Connect comes once CometBFT is built around app, and before it starts.
func (m *Mempool) Connect(cmt *comet.Node, env *rpccore.Environment, app abci.Application, data *datadir.Data) (err error) {
	_ = os.Remove(data.Path(datadir.Ages)) // nothing reads it, so it may stay
	if m.lock == nil {
		env.ProxyAppQuery = directQuery{env.ProxyAppQuery, app}
	}
	if m.Backend, err = m.connect(cmt, env); err != nil {
		return err
	}
	m.budget.Recall(env.BlockStore, env.StateStore)
	return comet.Overhear(env.ConsensusState.(*comet.Consensus), "mempool", m.budget.Stepped, func(*cmttypes.Vote) {})
}

// Run lasts from CometBFT's start until ctx ends.
func (m *Mempool) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.report(ctx) })
	m.Backend.Run(ctx)
}

// ReportTo is given CometBFT's metrics as it is built.
func (m *Mempool) ReportTo(metrics *cmtmempool.Metrics) { m.metrics = metrics }

// report keeps up the two gauges that operators watch, whichever the backend is.
func (m *Mempool) report(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		m.metrics.Size.Set(float64(m.Size()))
		m.metrics.SizeBytes.Set(float64(m.SizeBytes()))
	}
}

// directQuery is CometBFT's connection for queries, except that a query goes straight to the application and waits for no other.
type directQuery struct {
	proxy.AppConnQuery
	app abci.Application
}

func (q directQuery) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return q.app.Query(ctx, req)
}

// Serve names the front end, before CometBFT starts.
func (m *Mempool) Serve(front *mempool.Front) { m.front = front }

// Drained is told after each block whether the chain has released this validator. It returns true
// once the transactions that it held at that moment have gone, and those that an earlier version left.
func (m *Mempool) Drained(released bool) bool {
	return m.leaving.Update(released && m.front.Settled(), m.front.Tip.Last().Height, m.Backend)
}
