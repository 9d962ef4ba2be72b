package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// scrubbedStore takes a scrub several steps, and keeps only its last checkpoints.
func scrubbedStore(t *testing.T, dir *memoryFolder) *DB {
	db := openInMemory(t, dir, Options{CheckpointInterval: 1, KeepRecent: 1})
	for _, name := range []string{"a", "b"} {
		require.NoError(t, db.AddTree(name).Build(40*maxTips, func(from, to int64, emit func(key, value []byte)) {
			for i := from; i < to; i++ {
				emit(numberedKey(i), randomBytes(newRandom(uint64(i)), 1000))
			}
		}))
	}
	must(db.Commit())
	return db
}

func overtake(t *testing.T, db *DB) {
	for range 3 {
		require.NoError(t, db.Tree("a").Set(numberedKey(-db.Latest().Version), []byte("a new first key")))
		must(db.Commit())
		require.NoError(t, db.Checkpoint())
	}
}

func TestALongScrubKeepsNoOldCheckpointNorItsLog(t *testing.T) {
	t.Parallel()
	db, steps := scrubbedStore(t, newMemoryFolder()), 0
	require.NoError(t, db.Scrub(t.Context(), func() {
		steps++
		before := db.Latest().Version
		overtake(t, db)
		require.GreaterOrEqual(t, db.CheckpointVersions()[0], before)
		require.GreaterOrEqual(t, db.ChangesetsAfter(), before-1)
	}))
	require.Greater(t, steps, 3)
	require.Less(t, steps, 10, "it does not begin again")
}

func TestAScrubThatIsOvertakenPassesOverNoChunk(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	db := scrubbedStore(t, dir)
	var data []chunkRoot
	require.NoError(t, db.checkpoints[0].walk(db.chunks, func(c chunkRoot) bool {
		if c.height <= span {
			data = append(data, c)
		}
		return true
	}))
	const rewritten = 2 // by the new first keys
	for _, c := range data[rewritten:] {
		image := dir.afterPowerLoss(newRandom(1))
		image.files[chunksName].content[c.offset+int64(c.length)/2] ^= 4
		db := must(open(image, db.options))
		require.ErrorIs(t, db.Scrub(t.Context(), func() { overtake(t, db) }), ErrDamaged)
		require.NoError(t, db.Close())
	}
}
