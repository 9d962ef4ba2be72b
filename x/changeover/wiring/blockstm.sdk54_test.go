//go:build ignore

package wiring_test

import (
	"testing"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover/changeovertest"
)

// withoutOurNode has the wiring do as it does in a program that links none. No test of this package runs in parallel.
func withoutOurNode(t *testing.T) {
	insides := wired.Insides
	t.Cleanup(func() { wired.Insides = insides })
	wired.Insides = nil
}

func TestBlockSTMMustBeMadeByTheWiringUnlessOurNodeMendsIt(t *testing.T) {
	coin := func(storetypes.MultiStore) string { return sdk.DefaultBondDenom }
	running := func(t *testing.T, runner func(*injected) sdk.TxRunner) servertypes.AppCreator {
		return func(_ log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
			a := inject(t, true, db, options, server.DefaultBaseappOptions(options)...)
			withoutOurNode(t)
			a.SetBlockSTMTxRunner(runner(a))
			return a
		}
	}
	t.Run("by the wiring", func(t *testing.T) {
		changeovertest.Run(t, running(t, func(a *injected) sdk.TxRunner {
			runner, err := a.changeover.BlockSTM(a.GetStoreKeys(), 4, true, coin)
			require.NoError(t, err)
			return runner
		}))
	})
	t.Run("by the SDK", func(t *testing.T) {
		require.ErrorContains(t, changeovertest.Check(t.TempDir(), running(t, func(a *injected) sdk.TxRunner {
			return txnrunner.NewSTMRunner(a.TxDecode, a.GetStoreKeys(), 4, false, coin)
		})), "make the runner with Changeover.BlockSTM")
	})
}
