package cosmos

import (
	"reflect"
	"runtime"
	"strings"

	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"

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
