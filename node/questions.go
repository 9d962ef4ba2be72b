package node

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/cosmos"
)

// onlyAsking marks the context of a check that a client asks for by check_tx, after which no mempool has the transaction.
type onlyAsking struct{}

// questions keeps such a check from leaving a trace. BaseApp would count the transaction's sequence as used until the next block,
// and so refuse it with a code when it is sent, and say yes to a successor that can never be saved.
type questions struct {
	abci.Application // notes what it admits
	app              servertypes.Application
	base             *baseapp.BaseApp
}

// answerQuestions wraps an application that takes one call at a time, as under CometBFT's lock.
func answerQuestions(app servertypes.Application, wrapped abci.Application) abci.Application {
	if built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp }); ok {
		return questions{wrapped, app, built.GetBaseApp()}
	}
	return wrapped
}

func (q questions) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if ctx.Value(onlyAsking{}) == nil {
		return q.Application.CheckTx(ctx, req)
	}
	state, err := cosmos.CheckState(q.base)
	if err != nil {
		return nil, err
	}
	kept := state.Context()
	state.SetContext(kept.WithMultiStore(kept.MultiStore().CacheMultiStore()))
	defer state.SetContext(kept)
	own := q.base.Mempool()
	waiting := own.CountTx()
	verdict, err := q.app.CheckTx(req)
	if own.CountTx() > waiting { // or else the application has no mempool, or that had the transaction already
		if tx, err := q.base.TxDecode(req.Tx); err == nil {
			_ = own.Remove(tx) // fails only if a block has just done so
		}
	}
	return verdict, err
}
