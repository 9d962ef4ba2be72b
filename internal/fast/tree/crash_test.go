package tree

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeBlock makes changes that depend on the seed alone.
func writeBlock(t testing.TB, db *DB, seed uint64, keys, edits int) {
	random := newRandom(seed)
	for _, name := range []string{"a", "b"} {
		tree := db.AddTree(name)
		for range edits {
			if key := numberedKey(random.Int64N(int64(keys))); random.IntN(5) == 0 {
				require.NoError(t, tree.Delete(key))
			} else {
				require.NoError(t, tree.Set(key, randomBytes(random, 1+random.IntN(30))))
			}
		}
	}
}

func commitBlock(t testing.TB, db *DB, seed uint64, keys, edits int) Manifest {
	writeBlock(t, db, seed, keys, edits)
	m, err := db.Commit()
	require.NoError(t, err)
	return m
}

// rehash derives a tree's hash from what can be read of it, trusting no hash that the store holds.
func rehash(r *Reader) (Hash, error) {
	type part struct {
		hash Hash
		size int64
	}
	stack := []part{{hash: emptyHash}}
	err := r.Export(func(n ExportNode) error {
		if n.Height == 0 {
			if value, err := r.Get(n.Key); err != nil {
				return err
			} else if !bytes.Equal(value, n.Value) {
				return fmt.Errorf("key %q has the wrong value", n.Key)
			}
			stack = append(stack, part{leafHash(n.Version, n.Key, n.Value), 1})
			return nil
		}
		left, right := stack[len(stack)-2], stack[len(stack)-1]
		size := left.size + right.size
		stack = append(stack[:len(stack)-2], part{innerHash(n.Height, size, n.Version, &left.hash, &right.hash), size})
		return nil
	})
	return stack[len(stack)-1].hash, err
}

// holds checks that every byte of a version can be read, and is right.
func holds(db *DB, want Manifest) error {
	view, err := db.View(want.Version)
	if err != nil {
		return err
	}
	if !bytes.Equal(view.Manifest().Encode(), want.Encode()) {
		return fmt.Errorf("version %d has the wrong roots", want.Version)
	}
	for _, root := range want.Roots {
		if hash, err := rehash(view.Tree(root.Name)); err != nil {
			return err
		} else if hash != root.Hash {
			return fmt.Errorf("tree %s has the wrong content at version %d", root.Name, want.Version)
		}
	}
	return nil
}

func TestPowerLossAtEveryPointLosesNoCommit(t *testing.T) {
	t.Parallel()
	type crash struct {
		image       *memoryFolder
		least, most int64
	}
	var crashes []crash
	var least, most atomic.Int64 // the versions that a crash may leave
	random, dir := newRandom(1), newMemoryFolder()
	dir.beforeChange = func() error {
		for range 3 {
			crashes = append(crashes, crash{dir.afterPowerLoss(random), least.Load(), most.Load()})
		}
		return nil
	}
	options := Options{CheckpointInterval: 3, KeepRecent: 4}
	db, manifests := openInMemory(t, dir, options), map[int64]Manifest{}
	require.NoError(t, db.AddTree("a").Build(200, numberedLeaves))
	commitThrough := func(last int64) {
		for version := db.Latest().Version + 1; version <= last; version++ {
			most.Store(version)
			manifests[version] = commitBlock(t, db, uint64(version), 200, 10)
			least.Store(version)
			if version%6 == 0 { // Every other checkpoint races with the next commits.
				require.NoError(t, db.Checkpoint())
			}
		}
	}
	commitThrough(19)
	least.Store(16)
	require.NoError(t, db.Rollback(16))
	most.Store(16)
	commitThrough(25)
	require.NoError(t, db.Close())

	for i, c := range crashes {
		db, err := open(c.image, options)
		require.NoError(t, err, "crash %d", i)
		version := db.Latest().Version
		require.True(t, c.least <= version && version <= c.most, "crash %d left version %d, not %d to %d", i, version, c.least, c.most)
		if version > 0 {
			require.NoError(t, holds(db, manifests[version]), "crash %d", i)
			require.NoError(t, holds(db, manifests[db.Earliest()]), "crash %d", i)
		}
		// It must carry on, too: through a checkpoint, which reuses room, and through a second crash.
		commitBlock(t, db, 100, 200, 5)
		require.NoError(t, db.Checkpoint())
		next := commitBlock(t, db, 101, 200, 5)
		require.NoError(t, db.Close())
		again, err := open(c.image.afterPowerLoss(random), options)
		require.NoError(t, err, "crash %d", i)
		require.NoError(t, errors.Join(holds(again, next), again.Close()), "crash %d", i)
	}
}

func TestAFailedWriteAtAnyPointStopsCommitsAndLosesNone(t *testing.T) {
	t.Parallel()
	options := Options{CheckpointInterval: 2, KeepRecent: 1}
	for failAt := 0; ; failAt++ {
		dir, changes := newMemoryFolder(), 0
		db := openInMemory(t, dir, options)
		dir.beforeChange = func() error {
			if changes++; changes-1 == failAt {
				return syscall.ENOSPC
			}
			return nil
		}
		var saved Manifest
		var failure error
		for seed := uint64(0); seed < 6 && failure == nil; seed++ {
			writeBlock(t, db, seed, 100, 50)
			var m Manifest
			if m, failure = db.Commit(); failure == nil {
				if saved = m; m.Version%2 == 0 {
					failure = db.Checkpoint()
				}
			}
		}
		if changes <= failAt {
			return
		}
		require.ErrorIs(t, failure, syscall.ENOSPC)
		_, err := db.Commit()
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NoError(t, db.Close())
		if db = openInMemory(t, dir, options); saved.Version > 0 {
			require.NoError(t, holds(db, saved))
		}
	}
}

func TestAFlippedBitAnywhereIsDamageAndNeverAWrongAnswer(t *testing.T) {
	t.Parallel()
	random, dir, options := newRandom(1), newMemoryFolder(), Options{CheckpointInterval: 100}
	db := openInMemory(t, dir, options)
	commitBlock(t, db, 0, 150, 200)
	commitBlock(t, db, 1, 150, 2)
	last := commitBlock(t, db, 2, 150, 2)
	tail := len(must(db.Changeset(last.Version))) + recordHeaderBytes
	require.NoError(t, db.Close())

	for name, f := range dir.files {
		length := len(f.content)
		if strings.HasPrefix(name, logPrefix) {
			length -= tail // Nothing tells damage to the last record from a commit that never finished.
		}
		for at := 0; at < length; at += 1 + length/300 {
			image := dir.afterPowerLoss(random)
			image.files[name].content[at] ^= 1 << random.IntN(8)
			var told atomic.Bool
			options.OnDamage = func(error) { told.Store(true) }
			db, err := open(image, options)
			if err == nil {
				if err := holds(db, last); err != nil {
					require.ErrorIs(t, err, ErrDamaged)
				}
				err = db.Scrub(t.Context(), func() {})
				require.NoError(t, db.Close())
			}
			require.ErrorIs(t, err, ErrDamaged, "byte %d of %s", at, name)
			require.True(t, told.Load())
		}
	}
}

func TestAMissingFileIsDamage(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	db := openInMemory(t, dir, Options{CheckpointInterval: 2})
	for seed := range uint64(5) {
		commitBlock(t, db, seed, 100, 50)
		require.NoError(t, db.Checkpoint())
	}
	require.NoError(t, db.Close())
	for _, lost := range [][]string{{chunksName}, {checkpointPrefix}, {versionedName(logPrefix, 3), "checkpoint-000000000003", "checkpoint-000000000004", "checkpoint-000000000005"}} {
		image := dir.afterPowerLoss(newRandom(1))
		for name := range image.files {
			for _, prefix := range lost {
				if strings.HasPrefix(name, prefix) {
					delete(image.files, name)
				}
			}
		}
		_, err := open(image, Options{})
		require.ErrorIs(t, err, ErrDamaged, "without %v", lost)
	}
}
