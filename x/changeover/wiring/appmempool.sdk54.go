//go:build ignore

package wiring

import (
	"bytes"
	"reflect"
	"slices"
	"sync"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/types"
)

// routeBesideAppMempool is for an application that handles ReapTxs, and so runs with mempool.type = "app". CometBFT then keeps no
// transaction: it sends peers what ReapTxs returns, gives theirs to InsertTx, and offers a proposer none. So a [lane] keeps the heartbeats.
func (c *Changeover) routeBesideAppMempool(ownCheck sdk.CheckTxHandler, prepare sdk.PrepareProposalHandler) {
	app := c.cfg.App
	if len(codeOf(reflect.TypeFor[sdk.ReapTxsHandler](), reflect.ValueOf(app).Elem())) == 0 {
		return
	}
	// BaseApp has no getters. A copy keeps the two handlers that are about to be replaced, and nothing else of it is used.
	before := new(baseapp.BaseApp)
	reflect.ValueOf(before).Elem().Set(reflect.ValueOf(app).Elem())
	l := &lane{app: app, ante: c.keeper.Ante(nil)}
	takes := func(tx []byte) bool { return !c.nodeCarries.Load() && types.IsHeartbeatTx(tx) }

	ante := app.AnteHandler()
	app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if mode := ctx.ExecMode(); (mode == sdk.ExecModeCheck || mode == sdk.ExecModeReCheck) && takes(ctx.TxBytes()) {
			return ctx.WithGasMeter(storetypes.NewGasMeter(types.HeartbeatGas)), l.add(ctx.TxBytes())
		}
		return ante(ctx, tx, simulate)
	})
	if ownCheck != nil { // BaseApp would read its check state on the way to the ante handler, which such an application takes care never to do
		check := aroundCheckTx(ownCheck)
		app.SetCheckTxHandler(func(run sdk.RunTx, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
			if !takes(req.Tx) {
				return check(run, req)
			}
			if err := l.add(req.Tx); err != nil {
				return sdkerrors.ResponseCheckTxWithEvents(err, types.HeartbeatGas, 0, nil, false), nil
			}
			return &abci.ResponseCheckTx{GasWanted: types.HeartbeatGas, GasUsed: types.HeartbeatGas}, nil
		})
	}
	app.SetInsertTxHandler(func(req *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
		switch {
		case !takes(req.Tx):
			return before.InsertTx(req)
		case l.add(req.Tx) != nil: // this node may be a block behind, and CometBFT would not show it again after any other code
			return &abci.ResponseInsertTx{Code: abci.CodeTypeRetry}, nil
		}
		return &abci.ResponseInsertTx{}, nil
	})
	app.SetReapTxsHandler(func(req *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
		res, err := before.ReapTxs(req)
		if err != nil {
			return res, err
		}
		return &abci.ResponseReapTxs{Txs: slices.Concat(l.unsent(), res.GetTxs())}, nil
	})
	app.SetPrepareProposal(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
		offer := *req
		offer.Txs = slices.Concat(slices.DeleteFunc(l.all(), func(tx []byte) bool { return holds(req.Txs, tx) }), req.Txs)
		return prepare(ctx, &offer)
	})
}

// A lane holds the heartbeats that are valid after the last block. The module admits one for each validator that it awaits, which bounds it.
//
// CometBFT calls it with no lock, even during a commit. So it checks them on a branch of the last committed state, as a query reads that.
type lane struct {
	app  *baseapp.BaseApp
	ante sdk.AnteHandler

	mu      sync.Mutex
	height  int64
	state   sdk.Context // that height's, with the heartbeats that wait
	waiting [][]byte
	sent    int // so many of them have gone to peers since the last block
}

func holds(txs [][]byte, tx []byte) bool {
	return slices.ContainsFunc(txs, func(held []byte) bool { return bytes.Equal(held, tx) })
}

func (l *lane) add(tx []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.follow(); err != nil || holds(l.waiting, tx) {
		return err
	}
	return l.admit(tx)
}

// unsent returns each again after every block that leaves it out: a peer may have been behind, or not yet connected.
func (l *lane) unsent() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 || l.follow() != nil {
		return nil
	}
	news := slices.Clone(l.waiting[l.sent:])
	l.sent = len(l.waiting)
	return news
}

func (l *lane) all() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 || l.follow() != nil {
		return nil
	}
	return slices.Clone(l.waiting)
}

// follow checks them all again if a block has been committed.
func (l *lane) follow() error {
	if l.height > 0 && l.height == l.app.LastBlockHeight() {
		return nil
	}
	state, err := l.app.CreateQueryContext(0, false)
	if err != nil {
		return err
	}
	state = state.WithGasMeter(storetypes.NewInfiniteGasMeter()) // a query's may have a limit
	state = state.WithConsensusParams(l.app.GetConsensusParams(state))
	waited := l.waiting
	l.height, l.state, l.waiting, l.sent = state.BlockHeight(), state, nil, 0
	for _, tx := range waited {
		_ = l.admit(tx) // it is in a block, or too old
	}
	return nil
}

func (l *lane) admit(tx []byte) (err error) {
	defer func() {
		if failure := recover(); failure != nil { // as BaseApp does around an ante handler
			err = sdkerrors.ErrPanic.Wrapf("%v", failure)
		}
	}()
	decoded, err := l.app.TxDecode(tx)
	if err != nil {
		return sdkerrors.ErrTxDecode.Wrap(err.Error())
	}
	if msg, checks := decoded.GetMsgs()[0].(sdk.HasValidateBasic); checks {
		if err := msg.ValidateBasic(); err != nil {
			return err
		}
	}
	ctx, keep := l.state.WithTxBytes(tx).CacheContext()
	if _, err := l.ante(ctx, decoded, false); err != nil {
		return err
	}
	keep()
	l.waiting = append(l.waiting, bytes.Clone(tx))
	return nil
}
