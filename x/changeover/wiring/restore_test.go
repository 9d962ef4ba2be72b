package wiring_test

import (
	"bytes"
	"testing"

	"cosmossdk.io/store"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/wiring"
)

func (a *application) load(t *testing.T, handlers *wiring.Handlers) {
	changeover, err := wiring.Install(wiring.Config{
		App: a.BaseApp, Codec: a.Codec, Amino: a.Amino, Keys: a.Keys,
		Modules: a.Modules, Basics: a.Basics, Configurator: a.Configurator, Handlers: handlers,

		Staking: a.Staking, Distribution: &a.Distribution, Slashing: &a.Slashing,
		Evidence: a.Evidence, Consensus: &a.Consensus, Accounts: &a.Accounts, Bank: a.Bank,
	})
	require.NoError(t, err)
	require.NoError(t, changeover.Load())
}

func TestWhatIsReadBeforeAStateSyncIsNotRememberedAfterIt(t *testing.T) {
	key, value := []byte("balance"), []byte{1}
	source, joiner := newApp(), newApp()
	for _, app := range []*application{source, joiner} {
		app.CommitMultiStore().SetInterBlockCache(store.NewCommitKVStoreCacheManager())
		app.load(t, wiring.DefaultHandlers(app.BaseApp))
	}
	source.CommitMultiStore().GetKVStore(source.Keys["bank"]).Set(key, value)
	committed := source.CommitMultiStore().Commit()
	var snapshot bytes.Buffer
	require.NoError(t, source.CommitMultiStore().Snapshot(1, protoio.NewDelimitedWriter(&snapshot)))

	stores := joiner.CommitMultiStore()
	require.Nil(t, stores.CacheMultiStore().GetKVStore(joiner.Keys["bank"]).Get(key))
	_, err := stores.Restore(1, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(&snapshot, 1<<20))
	require.NoError(t, err)
	require.Equal(t, committed, stores.LastCommitID())
	require.Equal(t, value, stores.CacheMultiStore().GetKVStore(joiner.Keys["bank"]).Get(key))

	stores.GetKVStore(joiner.Keys["bank"]).Set(key, []byte{2})
	stores.Commit()
	latest, err := stores.CacheMultiStoreWithVersion(2)
	require.NoError(t, err)
	require.Equal(t, []byte{2}, latest.GetKVStore(joiner.Keys["bank"]).Get(key), "queries read the stores that blocks write")
}
