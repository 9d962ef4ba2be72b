package node

import (
	"context"
	"errors"
	"fmt"
	"math"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	rpccore "github.com/cometbft/cometbft/rpc/core"
)

// ErrCatchingUp begins every refusal of a node that is not at the tip. Another node may answer.
var ErrCatchingUp = errors.New("catching up")

// admit refuses a request whose answer depends on being at the tip, unless the node is.
func (f *follower) admit() error {
	if f.caughtUp() {
		return nil
	}
	return fmt.Errorf("%w: this node is at height %d, and the chain may be further on", ErrCatchingUp, f.app.progress().Height)
}

// admitTx also refuses until the mempool has a state to check against.
func (f *follower) admitTx() error {
	if !f.mempool.Open() {
		return fmt.Errorf("%w: this node takes transactions once it has committed a block", ErrCatchingUp)
	}
	return f.admit()
}

// caughtUpEnvironment is what the RPC's routes are built on. The gates stand
// before the parts that routes use, so no route can forget one. Blocks and
// queries at a given height have none: what is true of a height stays true.
func (f *follower) caughtUpEnvironment() *rpccore.Environment {
	env := *f.env
	env.Mempool = f.mempool // it has its own gate
	env.ProxyAppMempool = caughtUpCheck{env.ProxyAppMempool, f}
	env.ProxyAppQuery = caughtUpQuery{env.ProxyAppQuery, f}
	if env.Config.MaxSubscriptionClients > 0 {
		env.Config.MaxSubscriptionClients = math.MaxInt // the server shares that many websockets out, and first come would be first served here
	}
	if f.indexes() {
		env.TxIndexer, env.BlockIndexer = txIndex{f: f}, blockIndex{f: f}
	}
	return &env
}

type caughtUpCheck struct {
	proxy.AppConnMempool
	f *follower
}

func (g caughtUpCheck) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if err := g.f.admitTx(); err != nil {
		return nil, err
	}
	return g.AppConnMempool.CheckTx(ctx, req)
}

type caughtUpQuery struct {
	proxy.AppConnQuery
	f *follower
}

func (g caughtUpQuery) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if req.Height <= 0 || req.Height > g.f.app.progress().Height {
		if err := g.f.admit(); err != nil {
			return nil, err
		}
	}
	defer g.f.parts.QueryTurn(req.Path)()
	return g.AppConnQuery.Query(ctx, req)
}
