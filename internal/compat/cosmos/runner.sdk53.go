package cosmos

import (
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
)

// RunsInOrder reports whether BaseApp executes a block's transactions one after another.
func RunsInOrder(*baseapp.BaseApp) bool { return true }

// MendBlockSTM has nothing to do on SDK 0.53, which lacks it.
func MendBlockSTM(*baseapp.BaseApp, ...storetypes.StoreKey) error { return nil }

// AmendBeforeSumming has nothing to do on SDK 0.53, which does not add up the gas of a block's results.
func AmendBeforeSumming(*baseapp.BaseApp, func([]*abci.ExecTxResult)) (inTime func() bool) {
	return func() bool { return true }
}
