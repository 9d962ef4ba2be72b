package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExtraCheckpointIsMadeOnlyIfTheNextWouldComeTooLate(t *testing.T) {
	t.Parallel()
	db := &DB{options: Options{MemoryBytes: 8 << 20, CheckpointInterval: 100}, checkpoints: []*checkpoint{{version: 200}}}
	limit := db.options.unsavedBytes()
	for _, c := range []struct {
		version, percent, rate int64
		wanted                 bool
	}{{210, 49, 5, false}, {210, 51, 5, true}, {260, 66, 1, false}, {260, 69, 1, true}, {295, 80, 1, false}, {295, 80, 2, true}, {299, 88, 0, true}} {
		db.checkpointer.grown = limit * c.percent / 100
		require.Equal(t, c.wanted, db.wantsExtraCheckpoint(c.version, limit*c.rate/100), "%+v", c)
	}
}

func TestMemoryThatIsAskedBackBringsACheckpointAndHoldsUpNoCommit(t *testing.T) {
	t.Parallel()
	var lent int64
	db := &DB{options: Options{Lent: func() int64 { return lent }}.withDefaults()}
	db.checkpointer.grown = 460 << 20
	limit, cache := db.options.unsavedBytes(), db.options.cacheBytes(460<<20)
	require.False(t, db.wantsExtraCheckpoint(230, 8<<20))

	lent = -db.options.MemoryBytes / 2
	require.True(t, db.wantsExtraCheckpoint(230, 8<<20))
	require.Equal(t, limit, db.options.unsavedBytes())
	require.Less(t, db.options.cacheBytes(460<<20), cache/4)
	require.Equal(t, db.options.MemoryBytes/8, db.options.cacheBytes(limit), "it keeps room for the index")
}

func TestTheBusierAChainIsTheFewerIntervalsACheckpointCovers(t *testing.T) {
	t.Parallel()
	for loggedMB, want := range map[int64]int64{0: 1, 3: 1, 4: 4, 32: 4, 33: 2, 64: 2, 65: 1, 5000: 1} {
		require.Equal(t, want, stride(loggedMB<<20), loggedMB)
	}
}

// commitBusily makes one interval of two versions, and waits for any checkpoint.
func commitBusily(t *testing.T, db *DB) Manifest {
	for {
		require.NoError(t, db.Tree("a").Set(numberedKey(0), make([]byte, busyLogBytes/2)))
		if m := must(db.Commit()); m.Version%2 == 0 {
			finishCheckpoints(db)
			return m
		}
	}
}

func finishCheckpoints(db *DB) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.awaitCheckpointer()
}

func TestABusyStorePassesOverTheSameCheckpointsAfterARestart(t *testing.T) {
	t.Parallel()
	path, options := t.TempDir(), Options{CheckpointInterval: 2}
	db := must(Open(path, options))
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	require.NoError(t, db.SetInitialVersion(8))
	require.NoError(t, db.AddTree("a").Build(4*maxTips, numberedLeaves))
	must(db.Commit())
	commitBusily(t, db)
	last := commitBusily(t, db)
	require.NoError(t, db.Close())

	db = must(Open(path, options))
	require.NoError(t, holds(db, last))
	commitBusily(t, db)
	commitBusily(t, db)
	require.Equal(t, []int64{8, 16}, db.CheckpointVersions())
}

func TestABusyStorePassesNoneOverThatJoinersOrItsMemoryNeed(t *testing.T) {
	t.Parallel()
	db := noisyStore(t, newMemoryFolder(), 4*maxTips, Options{CheckpointInterval: 2})
	must(db.Commit())
	finishCheckpoints(db)
	require.NoError(t, db.Tree("a").Set(numberedKey(0), make([]byte, busyLogBytes/2)))
	must(db.Commit())
	require.NoError(t, db.Checkpoint())
	commitBusily(t, db)
	require.Equal(t, []int64{1, 2, 3, 4}, db.CheckpointVersions(), "a regular one follows an extra one")

	db.checkpointer.grown += db.options.unsavedBytes() * 9 / 16
	commitBusily(t, db)
	require.Equal(t, []int64{1, 2, 3, 4, 6}, db.CheckpointVersions())
}
