package cosmos

import (
	"reflect"

	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// handlerField finds one of BaseApp's handlers, by its name in SDK 0.53.
func handlerField(app *baseapp.BaseApp, name string) reflect.Value {
	return reflect.ValueOf(app).Elem().FieldByName(name)
}

// checkState is BaseApp's state for checks, or nil if it keeps that elsewhere.
func checkState(app *baseapp.BaseApp) any {
	field := reflect.ValueOf(app).Elem().FieldByName("checkState")
	if !field.IsValid() {
		return nil
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface()
}

// Authority is the address that governs, given the one that the keepers were built with.
func Authority(_ sdk.Context, builtWith string) string { return builtWith }

// RunsInOrder reports whether BaseApp executes a block's transactions one after another.
func RunsInOrder(*baseapp.BaseApp) bool { return true }

// AtTx tells a context which of the block's transactions it is for. From SDK 0.54 on, a new account's number depends on that.
func AtTx(ctx sdk.Context, _ int) sdk.Context { return ctx }

// TxIndex is what [AtTx] or BaseApp has told a context. It is zero on SDK 0.53.
func TxIndex(sdk.Context) int { return 0 }

// MeterBlocks turns on the meter of a block's gas, which is off by default from SDK 0.54 on.
func MeterBlocks(*baseapp.BaseApp) {}
