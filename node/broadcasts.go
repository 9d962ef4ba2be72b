package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// openFront is called once the backend and the index are open.
func (f *follower) openFront(blocks *mempool.Blocks) (err error) {
	introducers, events := dial.IDs(f.Introducers), f.SDK.IndexEvents
	f.prices = f.openPrices()
	config := mempool.Config{
		Backend: f.mempool.Backend, Blocks: blocks, Ledger: mempool.NewLedger(f.ClientCtx.TxConfig.TxDecoder(), f.ClientCtx.Codec, f.app.Store), Tip: f.tip,
		Index: f.index, IndexesAll: f.Genesis.InitialHeight == 1 && (len(events) == 0 || slices.Contains(events, "tx.signature")),
		AppTurn: f.mempool.AppTurn, Waiters: f.waiters, Proof: mempool.ByReceipt, Wait: rpc.LongestHold, CommitWait: f.Comet.RPC.TimeoutBroadcastTxCommit,
		Dir: f.Data.Path(), MaxTxs: 4*f.Comet.Mempool.Size + 1000, Prices: f.prices, Log: f.Log,
		FullBatch:  min(cmp.Or(f.Comet.RPC.MaxRequestBatchSize, 100), 100),
		Configured: configured(f.Home),
		Listed:     f.Listed, Handoff: func(backlog bool) (near, stays bool) { return f.readiness.Handoff(backlog) },
	}
	config.OwnCheck, config.ServedWithin = f.wired.HandlesCheckTx, f.servedWithin
	if f.Comet.Mempool.Broadcast {
		config.Peers = func() []p2p.Peer { return comet.Peers(f.cmt.Switch()) }
	}
	if c := f.Comet.P2P; c.PersistentPeers+c.UnconditionalPeerIDs+c.PrivatePeerIDs+c.Seeds == "" && len(introducers) == 0 {
		config.Alone = f.watchSolitude()
	}
	if f.parts.Parallel != nil && f.parts.ShareWait == 0 {
		config.Proof = mempool.ByCheck
	} else if f.parts.Parallel != nil {
		config.Proof, config.Wait = mempool.ByBlock, f.parts.ShareWait
	}
	config.Proof = cmp.Or(mempool.Proof(f.Settings.BroadcastWaitsFor), config.Proof)
	if f.front, err = mempool.New(config); err == nil {
		f.mempool.Serve(f.front)
	}
	return err
}

// servedWithin goes by the set of the last block from before that time, or of the first that the node has.
// If blocks of that time are missing, a key that has ever signed may have served in them.
func (f *follower) servedWithin(lately time.Duration) bool {
	blocks, since := f.env.BlockStore, f.tip.Last().Time.Add(-lately)
	base := blocks.Base()
	if base > f.Genesis.InitialHeight && f.guard.HasSigned() {
		if first := blocks.LoadBlockMeta(base); first == nil || first.Header.Time.After(since) {
			return true
		}
	}
	older := sort.Search(int(blocks.Height()-base), func(i int) bool {
		meta := blocks.LoadBlockMeta(base + int64(i) + 1)
		return meta != nil && meta.Header.Time.After(since)
	})
	set, err := f.env.StateStore.LoadValidators(base + int64(older))
	return base > 0 && (err != nil || set.HasAddress(f.env.PubKey.Address()))
}

// watchSolitude returns [mempool.Config.Alone], for one goroutine.
func (f *follower) watchSolitude() func() bool {
	height, sole := int64(-1), false
	return func() bool {
		if f.cmt.Switch().Peers().Size() > 0 || f.tip.Now().Standing < tip.Following {
			return false
		}
		if height < f.tip.Last().Height {
			state, err := f.env.StateStore.Load()
			if err != nil || state.IsEmpty() {
				return false
			}
			isSole := func(set *cmttypes.ValidatorSet) bool {
				return set.Size() == 1 && set.HasAddress(f.env.PubKey.Address())
			}
			height, sole = state.LastBlockHeight, isSole(state.Validators) && isSole(state.NextValidators)
		}
		return sole
	}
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
	notify, told := f.wired.MempoolNotifier(), f.tip.Last().Height
	return func(ctx context.Context) {
		for notify != nil && f.tip.Await(ctx, told+1) == nil {
			told = f.tip.Last().Height
			notify()
		}
	}
}
