package tree

import (
	"bytes"
	"cmp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Linux marks the pages of a failed sync as clean, and goes on showing them.
func TestACommitWhoseSyncFailedIsSavedByTheNextStart(t *testing.T) {
	dir := newMemoryFolder()
	db := openInMemory(t, dir, Options{})
	commitBlock(t, db, 1, 50, 5)
	commitBlock(t, db, 2, 50, 5)
	require.NoError(t, db.Checkpoint())
	tail := db.log.tail.(*memoryFile)
	dir.beforeChange = func() error {
		if len(tail.unsynced) == 0 {
			return nil
		}
		tail.unsynced, dir.beforeChange = nil, nil
		return syscall.EIO
	}
	writeBlock(t, db, 3, 50, 5)
	_, err := db.Commit()
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, db.Close())

	db = openInMemory(t, dir, Options{})
	saved := commitBlock(t, db, 4, 50, 5)
	require.NoError(t, db.Close())
	require.NoError(t, holds(openInMemory(t, dir.afterPowerLoss(newRandom(1)), Options{}), saved))
}

// What a patch is made of may have been in memory for any time, and may be copied by a later write.
func TestNoPatchKeepsABitThatChangedInMemory(t *testing.T) {
	t.Parallel()
	for _, writesAgain := range []bool{false, true} {
		for spoilt, more := 0, true; more; spoilt += 7 {
			dir := newMemoryFolder()
			db := noisyStore(t, dir, maxTips, Options{})
			require.NoError(t, db.Tree("a").Set(numberedKey(1), []byte("in the former patch")))
			must(db.Commit())
			require.NoError(t, db.Checkpoint())
			require.NoError(t, db.Tree("a").Set(numberedKey(40), []byte("in the paths")))
			saved := must(db.Commit())

			a := db.latest().Tree("a").root.place.Load().amendment
			if more = spoilt+7 < len(a.paths)+len(a.of.outline); spoilt < len(a.paths) {
				a.paths[spoilt] ^= 2
			} else {
				a.of.outline[spoilt-len(a.paths)] ^= 2
			}
			var failure error
			if writesAgain {
				if failure = db.Tree("a").Set(numberedKey(40), []byte("later")); failure == nil {
					saved = must(db.Commit())
				}
			}
			require.ErrorIs(t, cmp.Or(failure, db.Checkpoint()), errChangedInMemory)
			require.NoError(t, db.Close())
			require.NoError(t, holds(openInMemory(t, dir, Options{}), saved))
		}
	}
}

// A new key makes its chunk anew, and a new value for an old key makes a patch.
func TestNoCheckpointKeepsAValueThatChangedInMemory(t *testing.T) {
	for name, key := range map[string][]byte{"a whole chunk": []byte("new key"), "a patch": numberedKey(70)} {
		t.Run(name, func(t *testing.T) {
			dir, options, value, random := newMemoryFolder(), Options{KeepRecent: 1}, []byte("100 coins"), newRandom(1)
			db := openInMemory(t, dir, options)
			tree := db.AddTree("a")
			for i := range int64(200) {
				require.NoError(t, tree.Set(numberedKey(i), randomBytes(random, 100)))
			}
			must(db.Commit())
			require.NoError(t, db.Checkpoint())
			require.NoError(t, tree.Set(key, bytes.Clone(value)))
			saved := must(db.Commit())

			held := must(must(db.View(saved.Version)).Tree("a").Get(key))
			held[0] ^= 8
			failure := db.Checkpoint()
			require.NoError(t, db.Close())

			db = openInMemory(t, dir, options)
			require.Equal(t, string(value), string(must(must(db.View(saved.Version)).Tree("a").Get(key))))
			require.ErrorContains(t, failure, "check this machine's memory")
			require.NoError(t, db.Checkpoint())
			require.NoError(t, holds(db, saved))
		})
	}
}
