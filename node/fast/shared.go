package fast

import (
	"bytes"
	"context"
	"runtime"
	"strings"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/node/fast/internal/mempool"
)

const (
	simulateMethod = "/cosmos.tx.v1beta1.Service/Simulate"
	simulatePath   = "/app/simulate"

	// stalledAfter is a wait for a block that only failed rounds explain.
	stalledAfter = 3 * time.Second
)

// sharedApp is the application, shared between blocks, the pool and queries.
//
// CometBFT has them all take turns under one lock, so that a crowd of clients holds up a block,
// and a block all the clients. Here each waits only for what would change the data under it.
type sharedApp struct {
	abci.Application
	base *baseapp.BaseApp
	pool *mempool.Pool

	// working guards the state that blocks are written to, which only simulations read besides.
	working sync.RWMutex
	// committed guards the list of versions, in which proofs are looked up.
	committed sync.RWMutex
	// replacing guards which states BaseApp has in hand, which a query looks at as it begins.
	replacing sync.RWMutex
	iavl      *iavlLock
	// queries and simulations hold a token for each that is running, to leave blocks a core.
	queries, simulations chan struct{}

	accepted []byte // the hash of the last proposal, if BaseApp has readied a state for it
	rejected int64  // the last height at which the application rejected a proposal
	block    *abci.RequestFinalizeBlock
	results  *abci.ResponseFinalizeBlock
	executed time.Time
	took     time.Duration
}

func share(app abci.Application, base *baseapp.BaseApp, pool *mempool.Pool) *sharedApp {
	cores := runtime.GOMAXPROCS(0)
	return &sharedApp{
		Application: app, base: base, pool: pool, iavl: newIAVLLock(base.CommitMultiStore()),
		queries: make(chan struct{}, max(2, cores-1)), simulations: make(chan struct{}, max(1, cores/2)),
	}
}

// CheckTx only answers a client's question. Transactions go to the pool.
func (a *sharedApp) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return verdictOf(a.pool.Check(req.Tx))
}

// PrepareProposal offers the application what the pool chooses.
func (a *sharedApp) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	offer := *req
	// While proposers are absent, blocks are few, and must be larger to keep up. Not so if it is execution that is slow.
	waited := time.Since(a.executed)
	offer.Txs = a.pool.Propose(req.MaxTxBytes, waited > stalledAfter && waited > 3*a.took)
	if a.rejected == req.Height { // perhaps for a payment that every pool holds, and none would look at again before the next block
		offer.Txs = a.pool.Vet(offer.Txs)
	}
	return a.Application.PrepareProposal(ctx, &offer)
}

func (a *sharedApp) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.replacing.Lock()
	defer a.replacing.Unlock()
	res, err := a.Application.ProcessProposal(ctx, req)
	if a.accepted = nil; err == nil && res.IsAccepted() {
		a.accepted = req.Hash
	} else {
		a.rejected = req.Height
	}
	return res, err
}

func (a *sharedApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (_ *abci.ResponseFinalizeBlock, err error) {
	a.working.Lock()
	defer a.working.Unlock()
	if !bytes.Equal(req.Hash, a.accepted) {
		a.replacing.Lock()
		defer a.replacing.Unlock()
	}
	defer a.iavl.write()()
	a.block = req
	began := time.Now()
	a.results, err = a.Application.FinalizeBlock(ctx, req)
	a.executed, a.took = time.Now(), time.Since(began)
	return a.results, err
}

func (a *sharedApp) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.working.Lock()
	defer a.working.Unlock()
	a.committed.Lock()
	defer a.committed.Unlock()
	res, err := a.commit(ctx, req)
	if err != nil {
		return nil, err
	}
	return res, a.pool.Committed(a.block.Height, a.block.Time, a.block.Txs, a.results.TxResults)
}

func (a *sharedApp) commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.replacing.Lock()
	defer a.replacing.Unlock()
	defer a.iavl.write()()
	return a.Application.Commit(ctx, req)
}

func (a *sharedApp) Info(ctx context.Context, req *abci.RequestInfo) (*abci.ResponseInfo, error) {
	a.committed.RLock()
	defer a.committed.RUnlock()
	return a.Application.Info(ctx, req)
}

func (a *sharedApp) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	switch path := "/" + strings.TrimPrefix(req.Path, "/"); {
	case strings.HasPrefix(path, simulatePath):
		defer a.Simulation(req.Data)()
	case path == simulateMethod:
		var simulate txtypes.SimulateRequest
		_ = simulate.Unmarshal(req.Data) // the application will say what is wrong
		defer a.Simulation(simulate.TxBytes)()
	case strings.HasPrefix(path, "/store"):
		a.committed.RLock()
		defer a.committed.RUnlock()
		defer a.iavl.read()()
	}
	if service := a.base.GRPCQueryRouter().Route(req.Path); service != nil && req.Path != baseapp.QueryPathBroadcastTx {
		return a.queryService(service, req), nil
	}
	return a.Application.Query(ctx, req)
}

// Simulation readies the application to simulate a transaction, and keeps it so until done is called.
func (a *sharedApp) Simulation(tx []byte) (done func()) {
	a.simulations <- struct{}{}
	a.working.RLock()
	a.pool.Prime(tx)
	return func() {
		a.working.RUnlock()
		<-a.simulations
	}
}

// queryTurn has a client's query wait for a core. Those that wait for something else take none.
func (a *sharedApp) queryTurn(path string) (done func()) {
	if path == simulatePath || strings.HasPrefix(path, "/cosmos.tx.") || strings.HasPrefix(path, "/cosmos.base.") {
		return func() {}
	}
	a.queries <- struct{}{}
	return func() { <-a.queries }
}
