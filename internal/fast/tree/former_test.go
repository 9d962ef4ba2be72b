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

var patchedOptions = Options{CheckpointInterval: 1000, KeepRecent: 1000}

// writePatchedHistory, run on 0.3.0, made the store in testdata/7b375c0. Its first checkpoint is whole, the second has patches,
// the third replaces some of those, and the last two versions are only in the log.
func writePatchedHistory(t *testing.T, db *DB) (versions []Manifest) {
	require.NoError(t, db.AddTree("a").Build(formerKeys, noisyLeaves))
	versions = append(versions, must(db.Commit()))
	for _, step := range []int64{61, 173} {
		require.NoError(t, db.Checkpoint())
		versions = append(versions, overwriteEvery(t, db, step))
	}
	require.NoError(t, db.Checkpoint())
	require.NotEmpty(t, patchesOf(t, db))
	return append(versions, overwriteEvery(t, db, 97), commitBlock(t, db, 1, formerKeys, 2))
}

func TestThePatchesOfAnEarlierReleaseOpenWholeAndAreAmended(t *testing.T) {
	t.Parallel()
	dir, twin := t.TempDir(), openInMemory(t, newMemoryFolder(), patchedOptions)
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", "7b375c0"))))
	versions := writePatchedHistory(t, twin)
	for step := int64(200); step < 204; step++ {
		db := must(Open(dir, patchedOptions))
		require.NoError(t, db.Scrub(t.Context(), func() {}))
		for _, m := range versions {
			require.NoError(t, holds(db, m))
		}
		versions = append(versions, overwriteEvery(t, twin, step))
		require.Equal(t, twin.Latest(), overwriteEvery(t, db, step))
		require.NoError(t, db.Checkpoint())
		require.NoError(t, db.Close())
	}

	db, imported := must(Open(dir, patchedOptions)), newMemoryFolder()
	im := importerFor(t, imported, db.Latest())
	fetch(t, im, must(db.Pin(db.Latest().Version)), all)
	require.NoError(t, im.Finish())
	require.NoError(t, holds(openInMemory(t, imported, patchedOptions), twin.Latest()))
	require.NoError(t, db.Close())
}
