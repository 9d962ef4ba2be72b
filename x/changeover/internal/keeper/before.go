package keeper

import (
	"runtime"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// IfBeforeModule is deferred. A query may be of a height from before the module, and SDK 0.53
// then gives it a store with nil inside, which shows only when it is read.
func IfBeforeModule(ctx sdk.Context, then func()) {
	thrown := recover()
	if _, isNil := thrown.(runtime.Error); isNil && ctx.IsCheckTx() {
		then()
	} else if thrown != nil {
		panic(thrown)
	}
}
