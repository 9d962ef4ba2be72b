package wiring_test

import (
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/wiring"
)

// This application passes BaseApp no options, and the SDK's default is to have the index on.
func TestIAVLsIndexIsOffThoughTheApplicationNeverSaysSo(t *testing.T) {
	db := dbm.NewMemDB()
	app := newAppOn(db)
	changeover, err := wiring.Install(wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.Keys,
		Modules: app.Modules, Basics: app.Basics, Configurator: app.Configurator,
		Handlers: wiring.DefaultHandlers(app.BaseApp),

		Staking: app.Staking, Distribution: &app.Distribution, Slashing: &app.Slashing,
		Evidence: app.Evidence, Consensus: &app.Consensus, Accounts: &app.Accounts, Bank: app.Bank,
	})
	require.NoError(t, err)
	require.NoError(t, changeover.Load())
	app.CommitMultiStore().GetKVStore(app.Keys["bank"]).Set([]byte("balance"), []byte{1})
	app.CommitMultiStore().Commit()

	indexed, err := db.Has([]byte("s/k:bank/fbalance"))
	require.NoError(t, err)
	require.False(t, indexed)
}
