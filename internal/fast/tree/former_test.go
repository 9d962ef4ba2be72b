package tree

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const formerKeys = 1000

var formerOptions = Options{CheckpointInterval: 3, KeepRecent: 3}

// writeFormerHistory, run on the releases that name them, made the stores in testdata. Each import there has 8 chunks of version 3.
func writeFormerHistory(t *testing.T, db *DB) (versions []Manifest) {
	require.NoError(t, db.AddTree("a").Build(formerKeys, noisyLeaves))
	for seed := range uint64(5) {
		if versions = append(versions, commitBlock(t, db, seed, formerKeys, 8)); len(versions) == 3 {
			require.NoError(t, db.Checkpoint())
		}
	}
	return versions
}

func TestTheFilesOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"cd80966", "f060093"} {
		dir, twin := t.TempDir(), openInMemory(t, newMemoryFolder(), formerOptions)
		require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", release))))
		versions := writeFormerHistory(t, twin)

		im := must(OpenImporter(filepath.Join(dir, "import")))
		require.EqualValues(t, 8, im.Progress().Chunks)
		fetch(t, im, must(twin.Pin(3)), all)
		require.NoError(t, im.Finish())
		imported := must(Open(filepath.Join(dir, "import"), formerOptions))
		require.NoError(t, holds(imported, versions[2]))
		require.NoError(t, imported.Close())

		db := must(Open(filepath.Join(dir, "store"), formerOptions))
		for _, m := range versions[1:] {
			require.NoError(t, holds(db, m))
		}
		for step := int64(200); step < 210; step++ {
			require.Equal(t, overwriteEvery(t, twin, step), overwriteEvery(t, db, step))
			require.NoError(t, db.Checkpoint())
		}
		require.NoError(t, db.Close())
		db = must(Open(filepath.Join(dir, "store"), formerOptions))
		require.NoError(t, holds(db, twin.Latest()))
		require.NoError(t, db.Scrub(t.Context(), func() {}))
		require.NotEmpty(t, patchesOf(t, db))
		require.NoError(t, db.Close())
	}
}
