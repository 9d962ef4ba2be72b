package tree

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeavyChangesetsAreSavedSeldomAndThenSettled(t *testing.T) {
	t.Parallel()
	const keys = 20_000
	source, pin := servedState(t, newMemoryFolder(), keys)
	dir := newMemoryFolder()
	im := importerFor(t, dir, pin.Manifest())
	fetch(t, im, pin, all)
	require.NoError(t, im.Finish())
	db := openInMemory(t, dir, Options{CheckpointInterval: 1})
	first := db.Latest().Version
	apply := func(blocks int) {
		for range blocks {
			m := commitBlock(t, source, uint64(source.Latest().Version), keys, 5000)
			changeset := must(source.Changeset(m.Version))
			require.Greater(t, len(changeset), heavyChangesetBytes)
			require.NoError(t, db.Apply(changeset, m.AppHash()))
		}
		finishCheckpoints(db)
	}

	apply(4)
	require.Equal(t, []int64{first, first + 4}, db.CheckpointVersions())
	apply(1)
	db.Settle()
	finishCheckpoints(db)
	require.Len(t, db.CheckpointVersions(), 2, "little is unsaved")
	db.options.MemoryBytes = 4 * db.checkpointer.unsaved()
	dir.mu.Lock() // the disk is stuck, and the node goes on
	db.Settle()
	require.Equal(t, runtime.GOMAXPROCS(0), db.checkpointWorkers())
	dir.mu.Unlock()
	finishCheckpoints(db)
	require.Equal(t, []int64{first, first + 4, first + 5}, db.CheckpointVersions())
	require.NoError(t, holds(db, source.Latest()))

	must(db.Commit())
	require.Equal(t, max(1, runtime.GOMAXPROCS(0)/4), db.checkpointWorkers(), "the cores are for the blocks now")
}
