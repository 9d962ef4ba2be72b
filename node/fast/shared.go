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
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	mempool "example.org/changeover/node/internal/mempool/pool"
)

const (
	simulateMethod  = "/cosmos.tx.v1beta1.Service/Simulate"
	abciQueryMethod = "/cosmos.base.tendermint.v1beta1.Service/ABCIQuery"
	simulatePath    = "/app/simulate"

	// stalledAfter is a wait for a block that only failed rounds explain.
	stalledAfter = 3 * time.Second

	// waryBlocks is for how long proposals are checked in full, once the application has rejected one. Not for ever, since any proposer can bring that about.
	waryBlocks = 100
	// After mostRejections at one height, the application minds something that no check shows. An empty block lets the chain go on.
	mostRejections = 4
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
	// committed guards the list of versions, in which proofs are looked up.
	committed sync.RWMutex
	// replacing guards which states BaseApp has in hand, which a query looks at as it begins.
	replacing sync.RWMutex
	iavl      *iavlLock
	// queries and simulations hold a token for each that is running, to leave blocks a core.
	queries, simulations chan struct{}

	accepted   []byte // the hash of the last proposal, if BaseApp has readied a state for it
	rejected   int64  // the last height at which the application rejected a proposal
	rejections int    // at that height
	block      *abci.RequestFinalizeBlock
	results    *abci.ResponseFinalizeBlock
	executed   time.Time
	took       time.Duration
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
	switch {
	case a.rejected == req.Height && a.rejections >= mostRejections:
		offer.Txs = nil
	case a.rejected > 0 && req.Height < a.rejected+waryBlocks: // perhaps for what every pool holds, and none would look at again before the next block
		offer.Txs = a.pool.Vet(offer.Txs, req.Time)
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
		if a.rejected != req.Height {
			a.rejected, a.rejections = req.Height, 0
		}
		a.rejections++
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
	a.pool.SetValidators(len(a.block.DecidedLastCommit.Votes)) // which lists the absent too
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
	service := a.base.GRPCQueryRouter().Route(req.Path)
	if service == nil || req.Path == baseapp.QueryPathBroadcastTx {
		defer a.DirectQuery(req.Path, req.Data)()
		return a.Application.Query(ctx, req)
	}
	return a.queryService(func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
		// These two go back to BaseApp, whatever state they are given. It will say what is wrong with a request.
		switch req.Path {
		case simulateMethod:
			var simulate txtypes.SimulateRequest
			_ = simulate.Unmarshal(req.Data)
			defer a.Simulation(simulate.TxBytes)()
		case abciQueryMethod:
			var inner cmtservice.ABCIQueryRequest
			_ = inner.Unmarshal(req.Data)
			defer a.DirectQuery(inner.Path, inner.Data)()
		}
		return service(ctx, req)
	}, req), nil
}

// DirectQuery takes the locks for a query that BaseApp answers by itself, and not through one of its services.
func (a *sharedApp) DirectQuery(path string, data []byte) (done func()) {
	if strings.HasPrefix("/"+strings.TrimPrefix(path, "/"), simulatePath) {
		return a.Simulation(data)
	}
	a.committed.RLock()
	read := a.iavl.read()
	return func() {
		read()
		a.committed.RUnlock()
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
