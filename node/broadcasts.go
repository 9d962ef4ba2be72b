package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
)

// plugInBroadcasts gives the API the mempool.
func (f *follower) plugInBroadcasts(a *api.API) {
	a.Extend(api.Extension{
		Env: func(env *rpccore.Environment) {
			env.Mempool, env.ProxyAppMempool = f.mempool, caughtUpCheck{env.ProxyAppMempool, f}
		},
		Routes: func(routes *rpc.Routes, env *rpccore.Environment) {
			f.serveBroadcasts(routes.Stock, env)
			if m, standard := f.mempool.(*stockMempool); standard {
				routes.Shortcuts = append(routes.Shortcuts, newBatches(m, f.Comet.RPC.MaxRequestBatchSize).answer)
			}
		},
		Client: func(self rpcclient.Client) rpcclient.Client { return servicesClient{self, f} },
		REST: func(rest *sdkapi.Server, next http.Handler) http.Handler {
			return f.senders.noteREST(rest.GRPCGatewayRouter, next)
		},
	})
	api.Intercept(a, api.BroadcastTx, func(ctx context.Context, request *txtypes.BroadcastTxRequest, next func(context.Context) (*txtypes.BroadcastTxResponse, error)) (*txtypes.BroadcastTxResponse, error) {
		defer f.senders.noteGRPC(ctx, request)()
		reply, err := next(ctx)
		if err != nil && strings.Contains(err.Error(), ErrCatchingUp.Error()) { // it has come through the RPC
			return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
		}
		return reply, err
	})
	api.Intercept(a, api.Simulate, func(ctx context.Context, _ *txtypes.SimulateRequest, next func(context.Context) (*txtypes.SimulateResponse, error)) (*txtypes.SimulateResponse, error) {
		reply, err := next(ctx)
		if err != nil && f.custodian != nil && !api.OverABCI(ctx) {
			err = urgeRefresh(err)
		}
		return reply, err
	})
}

// admitTx lets a transaction in during a stall too, once the mempool has a state to check against.
// To take one says nothing of the latest state. To refuse one does: see [tip.Snapshot.Overdue].
func (f *follower) admitTx() error {
	if !f.mempool.Open() {
		return fmt.Errorf("%w: this node takes transactions once it has committed a block", ErrCatchingUp)
	}
	return f.tip.Now().Require(tip.Following)
}

type caughtUpCheck struct {
	proxy.AppConnMempool
	f *follower
}

func (g caughtUpCheck) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if err := cmp.Or(g.f.admitTx(), g.f.tip.Now().Require(tip.Current)); err != nil {
		return nil, err
	}
	verdict, err := g.AppConnMempool.CheckTx(context.WithValue(ctx, onlyAsking{}, true), req)
	if err == nil && verdict.IsErr() && g.f.tip.Now().Overdue {
		return nil, fmt.Errorf("%w, or cut off: on this node's state, which may be old, %s", ErrCatchingUp, verdict.Log)
	}
	return verdict, err
}

// serveBroadcasts has CometBFT's own handlers tell the mempool whom they call it for.
func (f *follower) serveBroadcasts(routes rpccore.RoutesMap, env *rpccore.Environment) {
	envOf := func(call *rpctypes.Context) *rpccore.Environment {
		own := *env
		own.Mempool = clientsMempool{f.mempool, rpc.ClientOf(call.Context())}
		return &own
	}
	routes["broadcast_tx_async"] = broadcastRoute(envOf, (*rpccore.Environment).BroadcastTxAsync)
	routes["broadcast_tx_sync"] = broadcastRoute(envOf, (*rpccore.Environment).BroadcastTxSync)
	routes["broadcast_tx_commit"] = broadcastRoute(envOf, f.broadcastAndSubscribe)
}

// broadcastAndSubscribe gives CometBFT's handler a name of its own on the event bus. Under the client's
// address, its subscription could pass for one that the client's websocket has ended, which wanted no transactions.
func (f *follower) broadcastAndSubscribe(env *rpccore.Environment, call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTxCommit, error) {
	request := new(*call.HTTPReq)
	request.RemoteAddr = "broadcast_tx_commit for " + request.RemoteAddr
	outcome, err := env.BroadcastTxCommit(&rpctypes.Context{JSONReq: call.JSONReq, HTTPReq: request}, tx)
	if err != nil {
		return nil, err
	}
	return outcome, f.vetOutcome(rpc.ClientOf(call.Context()), tx, outcome)
}

func broadcastRoute[R any](envOf func(*rpctypes.Context) *rpccore.Environment, handle func(*rpccore.Environment, *rpctypes.Context, cmttypes.Tx) (R, error)) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (R, error) { return handle(envOf(call), call, tx) }, "tx")
}

type clientsMempool struct {
	seam.Mempool
	client fair.Client
}

func (m clientsMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), _ mempool.TxInfo) error {
	return m.CheckTxFrom(m.client, tx, callback)
}

var sequenceMismatch = regexp.MustCompile(`(account sequence mismatch, expected (\d+),) (got (\d+))`)

// urgeRefresh rewords a simulation's complaint that a sequence is too high. In the SDK's words Hermes passes over that, and
// counts on the broadcast's code 32, which a fast node never gives for it. In these it reads its sequence afresh.
func urgeRefresh(err error) error {
	failure := status.Convert(err)
	if !sequenceMismatch.MatchString(failure.Message()) || sequenceIsUsed(failure.Message()) {
		return err
	}
	return status.Error(failure.Code(), sequenceMismatch.ReplaceAllString(failure.Message(), "$1 but $3"))
}
