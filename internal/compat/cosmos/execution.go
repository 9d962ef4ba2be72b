package cosmos

import (
	"reflect"
	"runtime"
	"strings"

	signingapi "cosmossdk.io/api/cosmos/tx/signing/v1beta1"
	txsigning "cosmossdk.io/x/tx/signing"
	"cosmossdk.io/x/tx/signing/direct"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/internal/private"
)

// HasCircuitBreaker is also true if it cannot be told.
func HasCircuitBreaker(router *baseapp.MsgServiceRouter) bool {
	breaker, err := private.Field[baseapp.CircuitBreaker](router, "circuitBreaker")
	return err != nil || *breaker != nil
}

// IsDefaultDecoder goes by the function's name, since the compiler may make several copies of it.
func IsDefaultDecoder(decode sdk.TxDecoder) bool {
	return strings.Contains(runtime.FuncForPC(reflect.ValueOf(decode).Pointer()).Name(), ".DefaultTxDecoder.")
}

// IsBankModuleOf reports whether a module is the SDK's own x/bank, with nothing around it, on a keeper or a copy of that.
func IsBankModuleOf(module any, keeper bankkeeper.BaseKeeper) bool {
	stock, _ := module.(bank.AppModule)
	held, err := private.Field[bankkeeper.Keeper](&stock, "keeper")
	if err != nil {
		return false
	}
	base, _ := (*held).(bankkeeper.BaseKeeper)
	its, _ := SendRestriction(base) // which all copies of a keeper share
	wanted, err := SendRestriction(keeper)
	return err == nil && its == wanted
}

// AccountsOf returns the keeper with which a bank opens accounts, or nil unless that is x/auth's own.
func AccountsOf(bank bankkeeper.BaseKeeper) banktypes.AccountKeeper {
	if held, err := private.Field[banktypes.AccountKeeper](&bank.BaseSendKeeper, "ak"); err == nil {
		switch (*held).(type) {
		case authkeeper.AccountKeeper, *authkeeper.AccountKeeper:
			return *held
		}
	}
	return nil
}

// IsBanksOwnSend reports whether MsgSend is routed to the SDK's handler through no code but the SDK's. A Configurator can put an application's own in between.
// It has the handler trip over a nil message, and reads the stack.
func IsBanksOwnSend(router *baseapp.MsgServiceRouter) (is bool) {
	defer func() {
		_ = recover()
		stack := make([]uintptr, 64)
		frames := runtime.CallersFrames(stack[:runtime.Callers(2, stack)])
		frame, _ := frames.Next()
		for strings.HasPrefix(frame.Function, "runtime.") || strings.HasPrefix(frame.Function, sdkModule+"/") {
			is = is || frame.Function == sdkModule+"/x/bank/keeper.msgServer.Send"
			frame, _ = frames.Next()
		}
		is = is && strings.HasSuffix(frame.Function, "/compat/cosmos.IsBanksOwnSend")
	}()
	_, _ = router.Handler(&banktypes.MsgSend{})(sdk.Context{}, (*banktypes.MsgSend)(nil))
	return false
}

// HasStockDirectMode reports whether SIGN_MODE_DIRECT is taken, and by the SDK's own handler.
func HasStockDirectMode(modes *txsigning.HandlerMap) bool {
	handlers, err := private.Field[map[signingapi.SignMode]txsigning.SignModeHandler](modes, "signModeHandlers")
	if err == nil {
		switch (*handlers)[signingapi.SignMode_SIGN_MODE_DIRECT].(type) {
		case direct.SignModeHandler, *direct.SignModeHandler:
			return true
		}
	}
	return false
}
