package typed

import (
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/holiman/uint256"
)

// A Checker stands in for the ante handler on one committed state. It writes nothing, takes no lock of the
// application's, and is safe for concurrent use.
type Checker interface {
	// Admits is true if the application would accept tx after any earlier transactions of its Signer, provided that the account's funds
	// cover all their fees. False is no verdict. If decoded is nil it admits only payments. Otherwise the caller has validated the
	// messages, and found that they need no other signer, and must not use them again if they are admitted.
	Admits(tx *Tx, decoded sdk.Tx) (Standing, bool)
}

// Standing is an account's in the state.
type Standing struct {
	Sequence uint64
	// Funds are in the denomination of the fee.
	Funds uint256.Int
}

// Rules are known only to package fastexec, which is among the listeners of an application that has installed it.
type Rules interface {
	// CheckerAt returns nil if the application has rules that a Checker would pass over.
	CheckerAt(sdk.Context) Checker
}

// At returns the checker for the state in ctx, which is a context for CheckTx. In most applications that is nil.
func At(app *baseapp.BaseApp, ctx sdk.Context) Checker {
	for _, listener := range app.StreamingManager().ABCIListeners {
		if rules, ok := listener.(Rules); ok {
			if checker := rules.CheckerAt(ctx); checker != nil {
				return checker
			}
		}
	}
	return nil
}
