package fast

import (
	"bytes"
	"context"
	"runtime"
	"strings"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/fast/multistore"
	mempool "example.org/changeover/node/internal/mempool/pool"
)

// sharedApp is the application, shared between blocks, the pool and queries.
//
// CometBFT has them all take turns under one lock, so that a crowd of clients holds up a block,
// and a block all the clients. Here each waits only for what would change the data under it.
type sharedApp struct {
	abci.Application
	base *baseapp.BaseApp
	pool *mempool.Pool

	// working guards the state that blocks are written to, and BaseApp's check state, from which a simulation begins.
	working sync.RWMutex
	// beginning is held by a simulation until it has, and is taken before working.
	beginning sync.Mutex
	// committed guards the stock store's list of versions, in which proofs are looked up.
	committed sync.RWMutex
	// replacing guards which states BaseApp has in hand, which a query looks at as it begins.
	replacing sync.RWMutex
	// simulations holds a token for each that is running, to leave blocks a core.
	simulations chan struct{}

	accepted []byte // the hash of the last proposal, if BaseApp has readied a state for it
}

func share(app abci.Application, base *baseapp.BaseApp, pool *mempool.Pool) *sharedApp {
	return &sharedApp{Application: app, base: base, pool: pool, simulations: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

func (a *sharedApp) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.replacing.Lock()
	defer a.replacing.Unlock()
	res, err := a.Application.ProcessProposal(ctx, req)
	if a.accepted = nil; err == nil && res.IsAccepted() {
		a.accepted = req.Hash
	}
	return res, err
}

func (a *sharedApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.working.Lock()
	defer a.working.Unlock()
	if !bytes.Equal(req.Hash, a.accepted) {
		a.replacing.Lock()
		defer a.replacing.Unlock()
	}
	return a.Application.FinalizeBlock(ctx, req)
}

func (a *sharedApp) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.working.Lock()
	defer a.working.Unlock()
	a.committed.Lock()
	defer a.committed.Unlock()
	a.replacing.Lock()
	defer a.replacing.Unlock()
	return a.Application.Commit(ctx, req)
}

func (a *sharedApp) Info(ctx context.Context, req *abci.RequestInfo) (*abci.ResponseInfo, error) {
	a.committed.RLock()
	defer a.committed.RUnlock()
	return a.Application.Info(ctx, req)
}

func (a *sharedApp) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	service := a.base.GRPCQueryRouter().Route(req.Path)
	if service == nil || req.Path == baseapp.QueryPathBroadcastTx {
		defer a.DirectQuery(req.Path, req.Data)()
		return a.Application.Query(ctx, req)
	}
	return a.queryService(func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
		// These two go back to BaseApp, whatever state they are given. It will say what is wrong with a request.
		switch req.Path {
		case mempool.SimulateMethod:
			var simulate txtypes.SimulateRequest
			_ = simulate.Unmarshal(req.Data)
			defer a.Simulation(simulate.TxBytes)()
		case mempool.ABCIQueryMethod:
			var inner cmtservice.ABCIQueryRequest
			_ = inner.Unmarshal(req.Data)
			defer a.DirectQuery(inner.Path, inner.Data)()
		}
		return service(ctx, req)
	}, req), nil
}

// DirectQuery takes the locks for a query that BaseApp answers by itself, and not through one of its services.
func (a *sharedApp) DirectQuery(path string, data []byte) (done func()) {
	if tx, simulates := mempool.Simulated(path, data); simulates {
		return a.Simulation(tx)
	}
	// The chunked store needs none, and may take seconds to replay an old version.
	if _, chunked := a.base.CommitMultiStore().(*multistore.Store); chunked && strings.HasPrefix(path, "/store/") {
		return func() {}
	}
	a.committed.RLock()
	read := a.pool.Reading()
	return func() {
		read()
		a.committed.RUnlock()
	}
}
