package multistore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pruningtypes "cosmossdk.io/store/pruning/types"

	"example.org/changeover/internal/fast/multistore"
)

// An archive node is started with --pruning=nothing, and its app.toml says what init wrote. A command such as
// snapshots export reads only app.toml, and commits nothing. The stock multistore prunes only in a commit.
func TestOpeningAStoreOnlyToReadItPrunesNothing(t *testing.T) {
	for name, abandoned := range map[string]bool{"it was stopped between checkpoints": false, "it was stopped during one": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			open := func(pruning pruningtypes.PruningOptions) *multistore.Store {
				stores, err := multistore.Open(dir, multistore.Options{CheckpointInterval: 10})
				require.NoError(t, err)
				stores.SetPruning(pruning)
				mount(stores, "bank")
				require.NoError(t, stores.LoadLatestVersion())
				return stores
			}
			nothing := pruningtypes.NewPruningOptions(pruningtypes.PruningNothing)
			archive := open(nothing)
			for version := 1; version <= 40; version++ {
				for i := range 2000 {
					archive.GetKVStore(keys["bank"]).Set(fmt.Appendf(nil, "key %d %d", i, version), []byte("value"))
				}
				if archive.Commit(); version%10 == 0 {
					require.NoError(t, archive.DB().Checkpoint())
				}
			}
			require.NoError(t, archive.Close())
			if abandoned { // as Close or a kill leaves it
				require.NoError(t, os.Remove(filepath.Join(dir, "checkpoint-000000000040")))
			}

			command := open(pruningtypes.NewCustomPruningOptions(2, 10))
			time.Sleep(5 * time.Second) // while it exports
			require.NoError(t, command.Close())

			archive = open(nothing)
			defer archive.Close()
			_, err := archive.CacheMultiStoreWithVersion(5)
			require.NoError(t, err)
		})
	}
}
