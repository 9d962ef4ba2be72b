//go:build ignore

package cosmos

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/compat/internal/private"
)

// RunsInOrder reports whether BaseApp executes a block's transactions one after another.
func RunsInOrder(app *baseapp.BaseApp) bool {
	runner, err := private.Field[sdk.TxRunner](app, "txRunner")
	if err == nil {
		switch (*runner).(type) {
		case nil, *txnrunner.DefaultRunner, *amender:
			return true
		}
	}
	return false
}

// MendBlockSTM has that runner, if the application has it, get the results that BaseApp's own would. It may be called again between blocks.
//
// The runner keeps the list of stores that it was made with, and takes any other store for the first of those. So it is given these too.
func MendBlockSTM(app *baseapp.BaseApp, keys ...storetypes.StoreKey) error {
	const mostWrappers = 8
	outermost, err := private.Field[sdk.TxRunner](app, "txRunner")
	if err != nil {
		return err
	}
	for _, runner := range blockSTMsIn(reflect.ValueOf(*outermost), mostWrappers) {
		stores, noStores := private.At[[]storetypes.StoreKey](private.Value(runner, "stores"), "*STMRunner's field stores")
		decode, noDecoder := private.At[sdk.TxDecoder](private.Value(runner, "txDecoder"), "*STMRunner's field txDecoder")
		if err := errors.Join(noStores, noDecoder); err != nil {
			return err
		}
		for _, key := range keys {
			if !slices.Contains(*stores, key) {
				*stores = append(slices.Clip(*stores), key)
			}
		}
		*decode = estimable(app.TxDecode)
		if _, mended := (*outermost).(decodingFirst); !mended {
			*outermost = decodingFirst{*outermost, app.TxDecode}
		}
	}
	return nil
}

// decodingFirst decodes a transaction just before each execution, as BaseApp's own runner does. BlockSTM would charge gas
// for bytes that do not decode, which the next header covers, and would run a message again that a handler has changed.
type decodingFirst struct {
	parallel sdk.TxRunner
	decode   sdk.TxDecoder
}

// Unwrap is how SDK 0.55 tells that a runner is parallel.
func (d decodingFirst) Unwrap() sdk.TxRunner { return d.parallel }

func (d decodingFirst) Run(ctx context.Context, stores storetypes.MultiStore, txs [][]byte, deliver sdk.DeliverTxFunc) ([]*abci.ExecTxResult, error) {
	return d.parallel.Run(ctx, stores, txs, func(encoded []byte, _ sdk.Tx, view storetypes.MultiStore, index int, cache map[string]any) *abci.ExecTxResult {
		tx, err := d.decode(encoded)
		if err != nil {
			return sdkerrors.ResponseExecTxResultWithEvents(sdkerrors.ErrTxDecode, 0, 0, nil, false)
		}
		return deliver(encoded, tx, view, index, cache)
	})
}

// blockSTMsIn looks through the runners that wrap others, as an EVM chain's does.
func blockSTMsIn(runner reflect.Value, depth int) (found []reflect.Value) {
	for runner.Kind() == reflect.Interface || runner.Kind() == reflect.Pointer {
		runner = runner.Elem()
	}
	if runner.Kind() != reflect.Struct || depth < 0 {
		return nil
	}
	if runner.Type() == reflect.TypeFor[txnrunner.STMRunner]() {
		return []reflect.Value{runner}
	}
	for _, field := range runner.Fields() {
		if field.Type().Implements(reflect.TypeFor[sdk.TxRunner]()) {
			found = append(found, blockSTMsIn(field, depth-1)...)
		}
	}
	return found
}

// estimable is the decoder for BlockSTM's estimates, which ask for each fee's payer. That panics on a malformed one,
// and on SDK 0.54 nothing recovers. What this refuses is left for BaseApp to decode, and to fail.
func estimable(decode sdk.TxDecoder) sdk.TxDecoder {
	return func(encoded []byte) (tx sdk.Tx, err error) {
		defer func() {
			if thrown := recover(); thrown != nil {
				tx, err = nil, fmt.Errorf("the fee has no payer: %v", thrown)
			}
		}()
		tx, err = decode(encoded)
		if paid, hasFee := tx.(sdk.FeeTx); hasFee {
			paid.FeePayer()
		}
		return tx, err
	}
}

// AmendBeforeSumming lets amend change a block's results before BaseApp adds up their gas for the end blockers.
// It does so while inTime is true, which is while the application has no runner of its own.
func AmendBeforeSumming(app *baseapp.BaseApp, amend func([]*abci.ExecTxResult)) (inTime func() bool) {
	var ours sdk.TxRunner = &amender{txnrunner.NewDefaultRunner(app.TxDecode), amend}
	runner, err := private.Field[sdk.TxRunner](app, "txRunner")
	if err == nil && *runner == nil {
		app.SetBlockSTMTxRunner(ours) // which takes any runner
	}
	return func() bool { return err == nil && *runner == ours }
}

type amender struct {
	inOrder sdk.TxRunner
	amend   func([]*abci.ExecTxResult)
}

func (a *amender) Run(ctx context.Context, stores storetypes.MultiStore, txs [][]byte, deliver sdk.DeliverTxFunc) ([]*abci.ExecTxResult, error) {
	results, err := a.inOrder.Run(ctx, stores, txs, deliver)
	if err == nil {
		a.amend(results)
	}
	return results, err
}
