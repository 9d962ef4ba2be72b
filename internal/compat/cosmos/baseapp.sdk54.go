//go:build ignore

package cosmos

import (
	"reflect"

	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/state"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

var gathered = map[string]string{
	"checkTxHandler": "CheckTxHandler", "prepareProposal": "PrepareProposalHandler", "processProposal": "ProcessProposalHandler",
	"initChainer": "InitChainer", "beginBlocker": "BeginBlocker", "endBlocker": "EndBlocker", "extendVote": "ExtendVoteHandler",
	"prepareCheckStater": "PrepareCheckStater",
}

// handlerField finds one of BaseApp's handlers, by its name in SDK 0.53.
func handlerField(app *baseapp.BaseApp, name string) reflect.Value {
	fields := reflect.ValueOf(app).Elem()
	if handlers := fields.FieldByName("abciHandlers"); handlers.IsValid() && gathered[name] != "" {
		return handlers.FieldByName(gathered[name])
	}
	return fields.FieldByName(name)
}

// checkState is BaseApp's state for checks, or nil if it keeps that elsewhere.
func checkState(app *baseapp.BaseApp) any {
	field := reflect.ValueOf(app).Elem().FieldByName("stateManager")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*state.Manager]() {
		return nil
	}
	return (*state.Manager)(field.UnsafePointer()).GetState(sdk.ExecModeCheck)
}

// AtMessage tells a context which message of which of the block's transactions it is for. A new account's number depends on that.
func AtMessage(ctx sdk.Context, tx, message int) sdk.Context {
	return ctx.WithTxIndex(tx).WithMsgIndex(message)
}

// MeterBlocks turns on the meter of a block's gas, which is off by default from SDK 0.54 on.
func MeterBlocks(app *baseapp.BaseApp) { app.SetDisableBlockGasMeter(false) }
