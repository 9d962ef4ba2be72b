package node

import (
	"context"
	"sync/atomic"
	"time"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/listening"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/heap"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/metrics"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/statesync"
)

// node is what lasts for the whole of a process, with state or without.
type node struct {
	*home.Home
	options   Options
	rpc       *rpc.Server
	sync      *statesync.Syncer
	following atomic.Pointer[follower] // nil until CometBFT runs
}

func newNode(h *home.Home, newApp servertypes.AppCreator, options Options) *node {
	n := &node{Home: h, options: options, sync: statesync.New(h, newApp)}
	fitConnections(h)
	n.rpc = rpc.NewServer(n.Comet.RPC, api.JoiningRoutes(h, n.status), n.CometLog)
	if n.Settings.RPCPublicShare > 0 {
		n.rpc.LimitPublic(n.Settings.RPCPublicShare)
		n.rpc.LendSpareCores()
	}
	return n
}

// run takes the node through its life, until ctx ends.
func (n *node) run(ctx context.Context) error {
	stopTelemetry, err := cosmos.StartOpenTelemetry(n.Comet.RootDir)
	if err != nil {
		return err
	}
	defer stopTelemetry()
	stopTrace, err := trace.Start()
	if err != nil {
		return err
	}
	defer stopTrace()
	if err := fair.ListenByPlainTCP(); err != nil {
		return err
	}
	// The RPC's address is taken first: a second node in the same home stops here.
	if err := n.rpc.Listen(); err != nil {
		return err
	}
	defer n.rpc.Close()
	if withdraw, err := listening.Announce(n.Comet.RootDir, n.Comet.RPC); err != nil {
		n.CometLog.Info("The RPC's address could not be noted in the home, so `changeover doctor --home` will go by config.toml", "err", err)
	} else {
		defer withdraw()
	}
	stopMetrics, err := metrics.Serve(n.Home, n.status, n.view)
	if err != nil {
		return err
	}
	defer stopMetrics()

	go heap.Tune(ctx, n.Home, n.status)
	return n.sync.Run(ctx, func(app servertypes.Application) error { return n.follow(ctx, app) })
}

// follow follows the chain until ctx ends.
func (n *node) follow(ctx context.Context, app servertypes.Application) error {
	f := &follower{
		Home: n.Home, options: n.options, rpc: n.rpc, sync: n.sync,
		started: time.Now(), reached: n.Anchor.Read().Height,
	}
	return f.run(ctx, app, func(routes rpc.Routes) {
		n.following.Store(f)
		routes.Stock[nodestatus.Route] = api.StatusRoute(n.status)
		n.rpc.Serve(routes)
	})
}
