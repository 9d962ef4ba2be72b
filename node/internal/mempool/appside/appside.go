// Package appside serves an application that was written for CometBFT's mempool of type "app".
//
// That mempool holds nothing. It sends each transaction once, to the peers of the moment, and cannot say what waits. So a handoff would
// strand transactions with the old validators, and nobody could tell when they may leave. Here the application still decides what enters
// and what is proposed, and package stock holds a copy of each transaction, with all that it does for heartbeats and for gossip.
package appside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/x/changeover/types"
)

// Type is what config.toml calls that mempool.
const Type = "app"

// Base is the part of BaseApp that rechecks need.
type Base interface {
	TxDecode(tx []byte) (sdk.Tx, error)
	AnteHandler() sdk.AnteHandler
	GetContextForCheckTx(tx []byte) sdk.Context
}

// A Rechecker is a [Base] that knows what waits in its mempool. The ante handler does not, if that has an order of its own, or replaces transactions.
type Rechecker interface {
	// RecheckTx says whether a transaction waits there, ready for a block. It returns nil to leave that to the ante handler.
	RecheckTx(tx []byte) *abci.ResponseCheckTx
}

// App is such an application, as CometBFT's ordinary mempool can call it.
type App struct {
	abci.Application
	Base Base
	// Reap returns the transactions that have become valid since it was last called.
	Reap  func() ([][]byte, error)
	Every time.Duration

	copying atomic.Pointer[cmttypes.Tx] // which the application has already, and would refuse for that
}

// CheckTx asks the application only about what is new to it. It rechecks its own transactions, and refuses to be asked to.
func (a *App) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	switch copying := a.copying.Load(); {
	case types.IsHeartbeatTx(req.Tx): // which package wiring takes around its handler
		return a.Application.CheckTx(ctx, req)
	case req.Type == abci.CheckTxType_Recheck:
		if verdict := a.ownVerdict(req.Tx); verdict != nil {
			return verdict, nil
		}
		return Judge(a.Base, req.Tx, true), nil
	case copying != nil && slices.Equal(*copying, req.Tx):
		return cmp.Or(a.ownVerdict(req.Tx), verdictOf(nil)), nil // it may have been replaced since it was reaped
	}
	res, err := a.Application.CheckTx(ctx, req)
	if err != nil { // on which the ordinary mempool would panic
		_, undecodable := a.Base.TxDecode(req.Tx)
		return verdictOf(cmp.Or(undecodable, err)), nil
	}
	return res, nil
}

func (a *App) ownVerdict(tx []byte) *abci.ResponseCheckTx {
	if own, can := a.Base.(Rechecker); can {
		return own.RecheckTx(tx)
	}
	return nil
}

// Doubt is the recheck of a transaction that blocks have passed over. The application may have dropped it for want of room, so it is offered it again.
func (a *App) Doubt(ctx context.Context, tx []byte) *abci.ResponseCheckTx {
	if verdict := a.ownVerdict(tx); verdict != nil {
		return verdict
	}
	verdict := Judge(a.Base, tx, false)
	if verdict.IsOK() {
		_, _ = a.Application.CheckTx(ctx, &abci.RequestCheckTx{Tx: tx}) // which refuses one that it still has
	}
	return verdict
}

// Judge runs the ante handler on the state for checks, and leaves the application's mempool alone.
func Judge(base Base, tx []byte, recheck bool) *abci.ResponseCheckTx {
	return verdictOf(runAnte(base, tx, recheck))
}

func verdictOf(err error) *abci.ResponseCheckTx {
	return sdkerrors.ResponseCheckTxWithEvents(err, 0, 0, nil, false)
}

func runAnte(base Base, encoded []byte, recheck bool) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil {
			err = fmt.Errorf("the ante handler panicked: %v", thrown)
		}
	}()
	tx, err := base.TxDecode(encoded)
	if err != nil {
		return err
	}
	mode := sdk.ExecModeCheck
	if recheck {
		mode = sdk.ExecModeReCheck
	}
	ctx, keep := base.GetContextForCheckTx(encoded).WithIsReCheckTx(recheck).WithExecMode(mode).CacheContext()
	if _, err = base.AnteHandler()(ctx, tx, false); err == nil {
		keep()
	}
	return err
}

// PrepareProposal shows the application none of the copies.
func (a *App) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	offer := *req
	offer.Txs = slices.DeleteFunc(slices.Clone(req.Txs), func(tx []byte) bool { return !types.IsHeartbeatTx(tx) })
	return a.Application.PrepareProposal(ctx, &offer)
}

// Copy gives a backend what has reached the application by ways of its own, such as Ethereum's JSON-RPC, until ctx ends.
// While the backend has no room, the rest waits in the application.
func (a *App) Copy(ctx context.Context, to mempool.Backend) {
	var reaped [][]byte
	for wait.Sleep(ctx, a.Every) {
		if len(reaped) == 0 {
			reaped, _ = a.Reap() // it is asked again
		}
		for len(reaped) > 0 && a.copyOne(ctx, to, reaped[0]) {
			reaped = reaped[1:]
		}
	}
}

func (a *App) copyOne(ctx context.Context, to mempool.Backend, tx cmttypes.Tx) (done bool) {
	a.copying.Store(&tx)
	defer a.copying.Store(nil)
	err := to.Admit(ctx, mempool.Offer{Tx: tx, Since: time.Now()})
	return !errors.Is(err, mempool.ErrFull) && !errors.Is(err, mempool.ErrClosed)
}
