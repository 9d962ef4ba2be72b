package pool

import (
	"context"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/module/wired"
)

const (
	// waryBlocks is for how long proposals are checked in full, once the application has rejected one. Not for ever, since any proposer can bring that about.
	waryBlocks = 100
	// After mostRejections at one height, the application minds something that no check shows. An empty block lets the chain go on.
	mostRejections = 4
)

// App is an application whose proposals come from a pool, and whose blocks the pool is told of.
type App struct {
	abci.Application
	pool *Pool

	rejected   int64 // the last height at which the application rejected a proposal
	rejections int   // at that height
	block      *abci.RequestFinalizeBlock
	results    *abci.ResponseFinalizeBlock
}

// Wrap returns the application as CometBFT is to call it.
func (p *Pool) Wrap(app abci.Application) *App { return &App{Application: app, pool: p} }

// PrepareProposal offers the application what the pool chooses.
func (a *App) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	offer := *req
	offer.Txs = a.pool.Propose(req.MaxTxBytes)
	offer.Txs = a.pool.dropExpired(offer.Txs, req.Height, req.Time)
	switch parts, _ := wired.Of(a.pool.ledger.app); {
	case a.rejected == req.Height && a.rejections >= mostRejections:
		offer.Txs = nil
	case parts.AnteJudgesProposals, a.rejected > 0 && req.Height < a.rejected+waryBlocks: // every pool may hold something that would fail the block
		offer.Txs = a.pool.Vet(offer.Txs, req.Time)
	}
	defer a.pool.lendDecoded(offer.Txs)()
	return a.Application.PrepareProposal(ctx, &offer)
}

// ProcessProposal counts rejections.
func (a *App) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	res, err := a.Application.ProcessProposal(ctx, req)
	if err != nil || !res.IsAccepted() {
		if a.rejected != req.Height {
			a.rejected, a.rejections = req.Height, 0
		}
		a.rejections++
	}
	return res, err
}

// FinalizeBlock keeps the results until the commit.
func (a *App) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (_ *abci.ResponseFinalizeBlock, err error) {
	defer a.pool.makeWay()()
	defer a.pool.ledger.iavl.write()()
	defer a.pool.blockDecoder.begin(req.Txs)()
	a.pool.foreseeBlock(req.Txs)
	a.block = req
	a.results, err = a.Application.FinalizeBlock(ctx, req)
	return a.results, err
}

// Commit moves the pool on to the block's state.
func (a *App) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := a.commit(ctx, req)
	if err != nil {
		return nil, err
	}
	a.pool.SetValidators(len(a.block.DecidedLastCommit.Votes)) // which lists the absent too
	return res, a.pool.moveOn(a.block.Height, a.block.Time, &block{txs: a.block.Txs, results: a.results.TxResults})
}

func (a *App) commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	defer a.pool.makeWay()()
	defer a.pool.ledger.iavl.write()()
	return a.Application.Commit(ctx, req)
}

// SerialApp is the [App] of a pool that takes turns. It readies the application for each simulation: see [Pool.Primer].
type SerialApp struct{ *App }

// Query is called under the application's lock.
func (a SerialApp) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if tx, simulates := Simulated(req.Path, req.Data); simulates {
		a.pool.Primer(tx)()
	}
	return a.App.Query(ctx, req)
}

// Simulation comes before one by gRPC, which then runs beside blocks, as on a stock node.
func (a SerialApp) Simulation(tx []byte) (done func()) {
	prime := a.pool.Primer(tx)
	defer a.pool.lock(a.pool.slotOf(payments, ""))()
	prime()
	return func() {}
}

// DirectQuery is the same for a call of the service ABCIQuery.
func (a SerialApp) DirectQuery(path string, data []byte) (done func()) {
	if tx, simulates := Simulated(path, data); simulates {
		return a.Simulation(tx)
	}
	return func() {}
}

// The paths of a query that BaseApp may answer with a simulation.
const (
	SimulateMethod  = "/cosmos.tx.v1beta1.Service/Simulate"
	ABCIQueryMethod = "/cosmos.base.tendermint.v1beta1.Service/ABCIQuery"
	SimulatePath    = "/app/simulate"
)

// Simulated returns the transaction that a query asks to have simulated. BaseApp will say what is wrong with a request.
func Simulated(path string, data []byte) (tx []byte, simulates bool) {
	switch path {
	case ABCIQueryMethod:
		var inner cmtservice.ABCIQueryRequest
		_ = inner.Unmarshal(data)
		path, data = inner.Path, inner.Data
	case SimulateMethod:
		var simulate txtypes.SimulateRequest
		_ = simulate.Unmarshal(data)
		return simulate.TxBytes, true
	}
	return data, strings.HasPrefix("/"+strings.TrimPrefix(path, "/"), SimulatePath)
}
