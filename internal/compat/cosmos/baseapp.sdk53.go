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

// AtMessage tells a context which message of which of the block's transactions it is for. From SDK 0.54 on, a new account's number depends on that.
func AtMessage(ctx sdk.Context, _, _ int) sdk.Context { return ctx }

// MeterBlocks turns on the meter of a block's gas, which is off by default from SDK 0.54 on.
func MeterBlocks(*baseapp.BaseApp) {}
