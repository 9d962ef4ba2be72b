package typed

import (
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// A Checker stands in for CheckTx, for payments, on one committed state. It writes nothing, takes no lock of the
// application's, and is safe for concurrent use.
type Checker interface {
	// Admits is true if tx is a payment by its Signer, and the application would accept it after that account's earlier
	// transactions, if each had the same fee. base is the account's sequence in the state. False is no verdict.
	Admits(tx *Tx) (base uint64, ok bool)
}

// Rules are known only to package fastexec, which is among the listeners of an application that has installed it.
type Rules interface {
	// CheckerAt returns nil if the application has rules that a Checker would pass over.
	CheckerAt(sdk.Context) Checker
}

// At returns the checker for the state in ctx, which is a context for CheckTx. In most applications it admits nothing.
func At(app *baseapp.BaseApp, ctx sdk.Context) Checker {
	for _, listener := range app.StreamingManager().ABCIListeners {
		if rules, ok := listener.(Rules); ok {
			if checker := rules.CheckerAt(ctx); checker != nil {
				return checker
			}
		}
	}
	return noChecker{}
}

type noChecker struct{}

func (noChecker) Admits(*Tx) (uint64, bool) { return 0, false }
