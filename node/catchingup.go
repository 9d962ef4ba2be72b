package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/tip"
)

// admitTx lets a transaction in during a stall too, once the mempool has a state to check against.
// To take one says nothing of the latest state. To refuse one does: see [tip.Snapshot.Overdue].
func (f *follower) admitTx() error {
	if !f.mempool.Open() {
		return fmt.Errorf("%w: this node takes transactions once it has committed a block", ErrCatchingUp)
	}
	return f.tip.Now().Require(tip.Following)
}

// admitQuery lets in at any time a query of a height that the node has, and one for what is final.
func (f *follower) admitQuery(method string, height int64) error {
	in := func(service string) bool { return strings.HasPrefix(method, service) }
	if slices.Contains(timeless, method) || height > 0 && height <= f.tip.Last().Height && !slices.ContainsFunc(heightless, in) {
		return nil
	}
	return f.tip.Now().Require(tip.Current)
}

const txService, cometService = "/cosmos.tx.v1beta1.Service/", "/cosmos.base.tendermint.v1beta1.Service/"

var (
	// timeless are the methods that say nothing of the latest state, or ask through the RPC and so meet its gates.
	timeless = []string{
		txService + "GetTx", txService + "GetTxsEvent", txService + "GetBlockWithTxs",
		cometService + "GetBlockByHeight", cometService + "GetValidatorSetByHeight", cometService + "GetSyncing", cometService + "GetNodeInfo",
	}
	// heightless are the services whose other methods answer from the latest state, whatever height is named.
	heightless = []string{txService, cometService, "/app/simulate", "app/simulate"}
)

// caughtUpEnvironment is what the RPC's routes are built on. The gates stand
// before the parts that routes use, so no route can forget one. Blocks and
// queries at a given height have none: what is true of a height stays true.
func (f *follower) caughtUpEnvironment() *rpccore.Environment {
	env := *f.env
	env.Mempool = f.mempool // it has its own gate
	env.ProxyAppMempool = caughtUpCheck{env.ProxyAppMempool, f}
	env.StateStore = ownResults{env.StateStore, f.app, f.tip}
	env.ProxyAppQuery = caughtUpQuery{env.ProxyAppQuery, f}
	if env.Config.MaxSubscriptionClients > 0 {
		env.Config.MaxSubscriptionClients = math.MaxInt // the server shares that many websockets out, and first come would be first served here
	}
	if f.indexes() {
		env.TxIndexer, env.BlockIndexer = txIndex{f: f}, blockIndex{f: f}
	}
	return &env
}

// ownResults hides those of a block that is still to be executed. Any that are stored are from before a rollback, and may be wrong.
type ownResults struct {
	comet.StateStore
	app *application.Observed
	tip *tip.Tip
}

func (g ownResults) LoadFinalizeBlockResponse(height int64) (*abci.ResponseFinalizeBlock, error) {
	if height > max(g.app.Committing.Load(), g.tip.Last().Height) {
		return nil, comet.ErrNoResults{Height: height}
	}
	return g.StateStore.LoadFinalizeBlockResponse(height)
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

type caughtUpQuery struct {
	proxy.AppConnQuery
	f *follower
}

func (g caughtUpQuery) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if err := g.f.admitQuery(req.Path, req.Height); err != nil {
		return nil, err
	}
	switch req.Path {
	case txService + "GetTx":
		return g.getTx(ctx, req)
	case txService + "GetTxsEvent":
		var request txtypes.GetTxsEventRequest
		_ = request.Unmarshal(req.Data) // the SDK says what is wrong
		if err := g.f.admitSDKSearch(ctx, &request); err != nil {
			return nil, err
		}
	}
	return g.query(ctx, req)
}

func (g caughtUpQuery) query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	defer g.f.parts.QueryTurn(req.Path)()
	return g.AppConnQuery.Query(ctx, req)
}
