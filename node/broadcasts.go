package node

import (
	"cmp"
	"context"
	"net/http"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/module/wired/backgroundpool"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// openFront is called once the backend and the index are open.
func (f *follower) openFront(blocks *mempool.Blocks) (err error) {
	config := mempool.Config{
		Backend: f.mempool.Backend, Blocks: blocks, Ledger: mempool.NewLedger(f.ClientCtx.TxConfig.TxDecoder(), f.ClientCtx.Codec, f.app.Store), Tip: f.tip,
		Index: f.index, IndexesAll: f.Genesis.InitialHeight == 1,
		AppTurn: f.mempool.AppTurn, OwnCheck: f.wired.HandlesCheckTx, OutwaitsPartition: f.parts.Parallel == nil,
		Wait: cmp.Or(f.parts.ShareWait, rpc.LongestHold), CommitWait: f.Comet.RPC.TimeoutBroadcastTxCommit,
		Dir: f.Data.Path(), Fast: f.parts.Parallel != nil, AnyOrder: f.mempool.TakesAnyOrder(), Log: f.Log,
	}
	if config.AnswersAtCheck = f.Settings.BroadcastWaitsFor == "check"; f.Settings.BroadcastWaitsFor == "" {
		config.AnswersAtCheck = f.parts.Parallel != nil && f.parts.ShareWait == 0
	}
	if f.front, err = mempool.New(config); err == nil {
		f.mempool.Serve(f.front)
	}
	return err
}

// plugInBroadcasts gives the API the mempool.
func (f *follower) plugInBroadcasts(a *api.API) {
	a.Extend(api.Extension{
		Env: func(env *rpccore.Environment) { env.Mempool = f.mempool },
		Routes: func(routes *rpc.Routes, _ *rpccore.Environment) {
			f.front.Serve(routes)
			f.front.ServeChecks(routes, func(ctx context.Context, tx cmttypes.Tx) error {
				return a.FromNewest(tip.Patient(ctx), func() error { return f.mempool.Check(tx) })
			})
		},
		REST: func(rest *sdkapi.Server, next http.Handler) http.Handler {
			return f.front.ServeREST(rest.GRPCGatewayRouter, next)
		},
	})
	api.Intercept(a, api.BroadcastTx, func(ctx context.Context, request *txtypes.BroadcastTxRequest, _ func(context.Context) (*txtypes.BroadcastTxResponse, error)) (*txtypes.BroadcastTxResponse, error) {
		return f.front.ServeGRPC(ctx, request)
	})
	api.Intercept(a, api.Simulate, func(ctx context.Context, _ *txtypes.SimulateRequest, next func(context.Context) (*txtypes.SimulateResponse, error)) (*txtypes.SimulateResponse, error) {
		reply, err := next(ctx)
		if err != nil && !api.OverABCI(ctx) {
			err = mempool.UrgeRefresh(err)
		}
		return reply, err
	})
}

// mempoolTeller returns a task that tells the application's own mempool of commits, if it needs that. It comes before CometBFT starts.
func (f *follower) mempoolTeller() func(context.Context) {
	notify, told := backgroundpool.Notifier(f.wired.Mempool), f.tip.Last().Height
	return func(ctx context.Context) {
		for notify != nil && f.tip.Await(ctx, told+1) == nil {
			told = f.tip.Last().Height
			notify()
		}
	}
}
