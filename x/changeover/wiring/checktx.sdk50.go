//go:build ignore

package wiring

import (
	"github.com/cosmos/cosmos-sdk/baseapp"

	"example.org/changeover/internal/module/family"
)

// routeChecks has nothing to do on SDK 0.50, which has no handler of CheckTx.
func routeChecks(*baseapp.BaseApp, family.CheckTxHandler) {}
