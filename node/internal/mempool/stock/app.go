package stock

import (
	"context"
	"errors"
	"sync"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/appside"
	"example.org/changeover/node/internal/mempool/budget"
)

// checkedApp is the application, as CometBFT's mempool calls it.
type checkedApp struct {
	abci.Application
	built    any
	claims   func(tx []byte) []mempool.Claim
	doubted  sync.Map // of the keys whose next recheck is to be in full
	budget   *budget.Budget
	checked  checked
	rejected int64 // the last height at which the application rejected a proposal
}

// doubt has each of the transactions checked after the next block as if it were new, which is how a peer that lacks it checks it.
//
// A recheck may leave out what can change. ibc-go's ignores a packet's deadline, so a node that proposes no blocks would hold a relay
// that has expired for good. All later transactions of that account would wait behind it, and other relayers' would seem redundant.
func (a *checkedApp) doubt(txs cmttypes.Txs) {
	a.doubted.Clear()
	for _, tx := range txs {
		a.doubted.Store(tx.Key(), nil)
	}
}

func (a *checkedApp) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := a.check(ctx, req)
	if err == nil && res.IsOK() {
		a.checked.add(res.GasWanted, len(req.Tx))
	}
	return res, err
}

func (a *checkedApp) check(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if req.Type != abci.CheckTxType_Recheck {
		return a.Application.CheckTx(ctx, req)
	}
	if _, doubted := a.doubted.LoadAndDelete(cmttypes.Tx(req.Tx).Key()); !doubted {
		return a.Application.CheckTx(ctx, req)
	}
	if copied, ok := a.Application.(*appside.App); ok {
		return copied.Doubt(ctx, req.Tx), nil
	}
	res, err := a.Application.CheckTx(ctx, &abci.RequestCheckTx{Tx: req.Tx, Type: abci.CheckTxType_New})
	if err == nil && res.Codespace == errorsmod.UndefinedCodespace {
		// So the SDK's mempools refuse to take it again, if they are full or allow no replacement. That is no fault of the transaction's.
		return &abci.ResponseCheckTx{GasWanted: res.GasWanted}, nil
	}
	return res, err
}

// ask checks a transaction under the application's lock, and leaves no trace. BaseApp would count its sequence as used until
// the next block, and so refuse it when it is sent, and accept a successor that no block can take.
func (a *checkedApp) ask(tx []byte) (*abci.ResponseCheckTx, error) {
	built, ok := a.built.(interface{ GetBaseApp() *baseapp.BaseApp })
	if !ok {
		return nil, errors.New("this application cannot check a transaction without keeping it")
	}
	base := built.GetBaseApp()
	state, err := cosmos.CheckState(base)
	if err != nil {
		return nil, err
	}
	kept := state.Context()
	state.SetContext(kept.WithMultiStore(kept.MultiStore().CacheMultiStore()))
	defer state.SetContext(kept)
	_, noMempool := base.Mempool().(sdkmempool.NoOpMempool)
	_, copied := a.Application.(*appside.App)
	if parts, _ := wired.Of(base); !noMempool || copied || parts.HandlesCheckTx { // any of which may keep it, and have it sent to peers
		if flaw := mempool.FlawOf(base.TxDecode, tx); flaw != nil {
			return sdkerrors.ResponseCheckTxWithEvents(flaw, 0, 0, nil, false), nil
		}
		return appside.Judge(base, tx, false), nil
	}
	return a.Application.CheckTx(context.Background(), &abci.RequestCheckTx{Tx: tx})
}
