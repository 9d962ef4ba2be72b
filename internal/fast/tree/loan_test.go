package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// spoilFreeRoom makes any later read of a freed chunk fail.
func spoilFreeRoom(t *testing.T, db *DB) {
	require.NoError(t, db.sweep())
	for _, class := range db.chunks.space.gaps {
		for _, gap := range class {
			must(db.chunks.file.WriteAt(make([]byte, gap.length), gap.offset))
		}
	}
	db.chunks.cache.setLimit(0)
}

// Each checkpoint here is of a version that is a few behind. It saves some chunks whole, and others as parts of their neighbours.
func TestWhatIsWrittenDuringACheckpointRestsOnNoFreedChunk(t *testing.T) {
	t.Parallel()
	const keys = 12 * maxTips
	for seed := range uint64(8) {
		random, dir := newRandom(seed), newMemoryFolder()
		db := noisyStore(t, dir, keys, Options{CheckpointInterval: 1000, KeepRecent: 1})
		write := func() {
			for range 1 + random.IntN(8) {
				key := random.Int64N(keys)
				if random.IntN(20) > 0 {
					require.NoError(t, db.Tree("a").Set(numberedKey(key), randomBytes(random, []int{10, 10, 3000}[random.IntN(3)])))
					continue
				}
				for i := range int64(maxTips / 2) {
					require.NoError(t, db.Tree("a").Delete(numberedKey(key+i)))
				}
			}
		}
		for due := int64(2); db.Latest().Version < 60; must(db.Commit()) {
			if write(); db.Latest().Version >= due+random.Int64N(2) {
				due = max(due, db.Earliest())
				require.NoError(t, db.checkpointAndPrune(must(db.View(due))))
				spoilFreeRoom(t, db)
				require.NoError(t, holds(db, db.Latest()))
				due += 1 + random.Int64N(2)
			}
		}
		require.NoError(t, db.Scrub(t.Context(), func() {}))
		require.NoError(t, holds(openInMemory(t, dir, Options{}), db.Latest()))
	}
}

func TestANewValueHoldsLittleOfItsChunkInMemory(t *testing.T) {
	t.Parallel()
	const chunks = 256
	db := noisyStore(t, newMemoryFolder(), chunks*maxTips, Options{})
	overwriteEvery(t, db, maxTips)
	require.Less(t, db.Stats().UnsavedBytes, int64(chunks*2000))
}

func TestAPreparedWriteIsTheSameWriteOrNone(t *testing.T) {
	t.Parallel()
	db, twin := builtStore(t, 4*maxTips), builtStore(t, 4*maxTips)
	edits := []Edit{{numberedKey(1), []byte("new")}, {Key: numberedKey(70)}, {numberedKey(900), []byte{}}, {Key: numberedKey(901)}}
	before, prepared := db.Working(), db.Tree("a").Prepare(edits)
	overtaken := db.Tree("a").Prepare(edits[:1])
	require.Equal(t, before, db.Working())

	require.True(t, db.Tree("a").Adopt(prepared))
	require.False(t, db.Tree("a").Adopt(overtaken))
	require.Nil(t, db.Tree("a").Prepare(edits))
	require.NoError(t, twin.Tree("a").Write(edits))
	require.Equal(t, must(twin.Commit()), must(db.Commit()))
	require.Equal(t, must(twin.Changeset(2)), must(db.Changeset(2)))

	late := db.Tree("a").Prepare(edits)
	must(db.Commit())
	require.False(t, db.Tree("a").Adopt(late), "the tree is the same, but its nodes would have the wrong version")
}
