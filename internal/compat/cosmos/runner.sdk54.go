//go:build ignore

package cosmos

import (
	"context"
	"errors"
	"reflect"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/internal/private"
	"example.org/changeover/internal/module/family"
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
		*stores, *decode = family.WithStores(*stores, keys), family.Estimable(app.TxDecode)
		if _, mended := (*outermost).(family.DecodingFirst); !mended {
			*outermost = family.DecodingFirst{Parallel: *outermost, Decode: app.TxDecode}
		}
	}
	return nil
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
