package tree

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

// keyAfter lies between two numbered keys.
func keyAfter(i, suffix int64) []byte { return fmt.Appendf(numberedKey(i), "+%04d", suffix) }

func openInEachChunk(t *testing.T, db *DB, keys int64) Manifest {
	var edits []Edit
	for i := int64(9); i < keys; i += maxTips {
		edits = append(edits, Edit{keyAfter(i, db.Latest().Version), []byte("100 coins")})
	}
	require.NoError(t, db.Tree("a").Write(edits))
	return must(db.Commit())
}

func TestABatchOfNewKeysLeavesNoNodesWithinAChunk(t *testing.T) {
	t.Parallel()
	const chunks = 32
	db := builtStore(t, chunks*maxTips)
	require.NoError(t, holds(db, openInEachChunk(t, db, chunks*maxTips)))
	require.EqualValues(t, 4*chunks-1, countNodes(db.Tree("a").root), "each chunk has become two")
	for i := range int64(chunks * maxTips) {
		require.NoError(t, db.Tree("a").Set(numberedKey(i), []byte("later")))
	}
	require.NoError(t, holds(db, must(db.Commit())))
	require.EqualValues(t, 4*chunks-1, countNodes(db.Tree("a").root), "and takes amendments")
}

// heldBytes leaves out the index.
func heldBytes(n *node) int64 {
	if left, right, ok := n.linked(); ok {
		return heldBytes(left) + heldBytes(right)
	}
	if at := n.place.Load(); at != nil && at.amendment != nil {
		return at.amendment.ownBytes() + at.amendment.of.memoryBytes()
	}
	return 0
}

func TestWhatIsFoldedAgainAndAgainIsCountedAboutOnce(t *testing.T) {
	t.Parallel()
	const keys = 16 * maxTips
	db, random := noisyStore(t, newMemoryFolder(), keys, Options{CheckpointInterval: 1000}), newRandom(1)
	for range 40 {
		require.NoError(t, db.Tree("a").Write(mixedEdits(random, keys, 20)))
		must(db.Commit())
		held := heldBytes(db.Tree("a").root)
		require.GreaterOrEqual(t, db.Stats().UnsavedBytes, held)
		require.Less(t, db.Stats().UnsavedBytes, 6*held)
	}
}

func TestABaseThatNoVersionHasIsFreeBeforeAnyCheckpoint(t *testing.T) {
	t.Parallel()
	const keys = 16 * maxTips
	db := noisyStore(t, newMemoryFolder(), keys, Options{CheckpointInterval: 1000, KeepRecent: 1})
	openInEachChunk(t, db, keys)
	base := weak.Make(&amendable(db.Tree("a").root.toward(numberedKey(9))).amendment.of.base[0])
	for range 3 {
		openInEachChunk(t, db, keys)
	}
	runtime.GC()
	require.Nil(t, base.Value())
}

func TestACheckpointKeepsTheSuccessorOfAFoldedChunkThatALaterVersionHas(t *testing.T) {
	t.Parallel()
	const keys = 4 * maxTips
	db := noisyStore(t, newMemoryFolder(), keys, Options{CheckpointInterval: 1000})
	folded := must(db.View(openInEachChunk(t, db, keys).Version))
	require.NoError(t, db.Tree("a").Set(numberedKey(9), []byte("later")))
	must(db.Commit())
	require.NoError(t, db.checkpointAndPrune(folded))
	next := amendable(db.Tree("a").root.toward(numberedKey(9))).amendment.of.successor.Load()
	runtime.GC()
	lent := db.checkpoints[len(db.checkpoints)-1].lent.Value()
	require.Equal(t, new(next.appendTo(nil)), lent)
	runtime.KeepAlive(db)
}

func TestAChunkOfLargeValuesStaysAsNodes(t *testing.T) {
	t.Parallel()
	db := builtStore(t, 4*maxTips)
	require.NoError(t, db.Tree("a").Write([]Edit{{keyAfter(9, 0), make([]byte, largestFoldedBytes)}, {keyAfter(200, 0), []byte("small")}}))
	require.NoError(t, holds(db, must(db.Commit())))
	require.Zero(t, db.Tree("a").root.toward(keyAfter(9, 0)).height)
	require.NotNil(t, amendable(db.Tree("a").root.toward(keyAfter(200, 0))))
	require.Greater(t, db.Stats().UnsavedBytes, int64(largestFoldedBytes))
}

func TestNoCheckpointKeepsAFoldedValueThatChangedInMemory(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	db := noisyStore(t, dir, 4*maxTips, Options{})
	saved := openInEachChunk(t, db, 4*maxTips)
	must(db.latest().Tree("a").Get(keyAfter(9, 1)))[0] ^= 8
	require.ErrorIs(t, db.Checkpoint(), errChangedInMemory)
	require.NoError(t, db.Close())
	db = openInMemory(t, dir, Options{})
	require.Equal(t, "100 coins", string(must(db.latest().Tree("a").Get(keyAfter(9, 1)))))
	require.NoError(t, holds(db, saved))
}

// mixedEdits ascend. They give new values, add keys and remove them.
func mixedEdits(random *rand.Rand, keys int64, count int) []Edit {
	edits := make([]Edit, count)
	for i := range edits {
		edits[i] = Edit{numberedKey(random.Int64N(keys)), randomBytes(random, 1+random.IntN(60))}
		if kind := random.IntN(8); kind < 2 {
			edits[i].Key = keyAfter(random.Int64N(keys), 0)
		} else if kind == 2 {
			edits[i].Value = nil
		}
	}
	slices.SortFunc(edits, func(a, b Edit) int { return bytes.Compare(a.Key, b.Key) })
	return edits
}

func TestWhatIsFoldedDuringACheckpointRestsOnNoFreedChunk(t *testing.T) {
	t.Parallel()
	const keys = 12 * maxTips
	for seed := range uint64(8) {
		random, dir := newRandom(seed), newMemoryFolder()
		db := noisyStore(t, dir, keys, Options{CheckpointInterval: 1000, KeepRecent: 1})
		for due := int64(2); db.Latest().Version < 60; must(db.Commit()) {
			require.NoError(t, db.Tree("a").Write(mixedEdits(random, keys, 2+random.IntN(12))))
			if db.Latest().Version >= due+random.Int64N(2) {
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

func TestBatchesBesideQueriesAndCheckpointsGiveTheHashesOfSingleEdits(t *testing.T) {
	t.Parallel()
	const keys = 24 * maxTips
	for _, options := range []Options{{MemoryBytes: 1, KeepRecent: 2}, {CheckpointInterval: 2, KeepRecent: 5}} {
		options.OnDamage = func(err error) { t.Errorf("damage was reported: %v", err) }
		db, twin := noisyStore(t, newMemoryFolder(), keys, options), noisyStore(t, newMemoryFolder(), keys, Options{})
		var done atomic.Bool
		var reader sync.WaitGroup
		reader.Go(func() {
			for random := newRandom(2); !done.Load(); {
				err := query(db, db.Latest().Version-random.Int64N(3), numberedKey(random.Int64N(keys)))
				if err != nil && !errors.Is(err, ErrNoVersion) {
					t.Error(err)
					return
				}
			}
		})
		func() {
			defer reader.Wait()
			defer done.Store(true)
			for random := newRandom(1); db.Latest().Version < 100; {
				db.Tree("a").Prepare(mixedEdits(random, keys, 5)) // in vain
				edits := mixedEdits(random, keys, 20)
				require.True(t, db.Tree("a").Adopt(db.Tree("a").Prepare(edits)))
				for _, edit := range edits {
					require.NoError(t, twin.Tree("a").Write([]Edit{edit}))
				}
				require.Equal(t, must(twin.Commit()), must(db.Commit()))
			}
		}()
		require.NoError(t, errors.Join(holds(db, twin.Latest()), db.Scrub(t.Context(), func() {})))
	}
}
