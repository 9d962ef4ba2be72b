package tree

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func countNodes(n *node) int64 {
	if left, right, ok := n.linked(); ok {
		return 1 + countNodes(left) + countNodes(right)
	}
	return 1
}

func builtStore(t *testing.T, keys int64) *DB {
	db := openInMemory(t, newMemoryFolder(), Options{CheckpointInterval: 1000})
	require.NoError(t, db.AddTree("a").Build(keys, numberedLeaves))
	must(db.Commit())
	return db
}

func overwriteEvery(t *testing.T, db *DB, step int64) Manifest {
	tree, value := db.Tree("a"), fmt.Append(nil, "after version ", db.Latest().Version)
	for i := int64(0); i < tree.Size(); i += step {
		require.NoError(t, tree.Set(numberedKey(i), value))
	}
	return must(db.Commit())
}

func TestNewValuesMakeNoNodesWithinAChunk(t *testing.T) {
	t.Parallel()
	const chunks = 128
	db := builtStore(t, chunks*maxTips)
	for _, step := range []int64{61, 7, 1, 13} {
		require.NoError(t, holds(db, overwriteEvery(t, db, step)))
		require.EqualValues(t, 2*chunks-1, countNodes(db.Tree("a").root))
	}

	misses := db.Stats().CacheMisses
	require.NoError(t, db.Checkpoint())
	require.Zero(t, db.Stats().UnsavedBytes)
	require.NoError(t, holds(db, overwriteEvery(t, db, 5)))
	require.Equal(t, misses, db.Stats().CacheMisses, "the pages went back to the cache")
}

func TestPagesThatOutliveACheckpointStayCounted(t *testing.T) {
	t.Parallel()
	db := builtStore(t, 128*maxTips)
	overwriteEvery(t, db, 61)
	due, grown := db.latest(), db.checkpointer.grown
	overwriteEvery(t, db, 59)
	unsaved := db.Stats().UnsavedBytes

	db.checkpointer.due, db.checkpointer.grownAtRequest = due, grown
	db.runCheckpointer()
	require.InEpsilon(t, unsaved, db.Stats().UnsavedBytes, 0.15, "the later version holds every page still")
	require.NoError(t, db.Checkpoint())
	require.Zero(t, db.Stats().UnsavedBytes)
}

func TestOldVersionsAreChargedWhatACheckpointFrees(t *testing.T) {
	t.Parallel()
	db := builtStore(t, 128*maxTips)
	overwriteEvery(t, db, 61)
	for range 20 {
		overwriteEvery(t, db, 64*maxTips)
	}
	stats := db.Stats()
	db.options.MemoryBytes = 8 * (stats.HistoryBytes + stats.UnsavedBytes/2)
	require.NoError(t, db.Checkpoint())
	require.Equal(t, 8, db.history.inMemory("a"), "the others would keep pages in memory that the cache has let go")
}

func TestTheCacheGivesWayToUnsavedChanges(t *testing.T) {
	t.Parallel()
	const keys = 2048 * maxTips
	options := Options{MemoryBytes: 8 << 20, CheckpointInterval: 1000}
	db := openInMemory(t, newMemoryFolder(), options)
	require.NoError(t, db.AddTree("a").Build(keys, numberedLeaves))
	m := must(db.Commit())
	for i := int64(0); i < keys; i += maxTips {
		must(db.Tree("a").Get(numberedKey(i)))
	}
	require.Greater(t, db.Stats().CacheBytes, options.MemoryBytes*7/16)

	db.checkpointer.running = true // but stuck, so that nothing is saved
	require.NoError(t, db.AddTree("b").Set([]byte("large"), make([]byte, 5<<20)))
	must(db.Commit())
	db.checkpointer.running, db.checkpointer.due = false, nil
	stats := db.Stats()
	require.LessOrEqual(t, stats.CacheBytes+stats.UnsavedBytes, options.MemoryBytes*7/8)
	require.NoError(t, holds(db, m))
}

func TestTheCacheGivesBackWhatItWasLent(t *testing.T) {
	t.Parallel()
	const keys = 2048 * maxTips
	var lent atomic.Int64
	lent.Store(64 << 20)
	options := Options{MemoryBytes: 1 << 20, Lent: lent.Load}
	db := openInMemory(t, newMemoryFolder(), options)
	require.NoError(t, db.AddTree("a").Build(keys, numberedLeaves))
	must(db.Commit())
	for i := int64(0); i < keys; i += maxTips {
		must(db.Tree("a").Get(numberedKey(i)))
	}
	require.Greater(t, db.Stats().CacheBytes, 2*options.MemoryBytes)
	lent.Store(0)
	must(db.Commit())
	require.Less(t, db.Stats().CacheBytes, options.MemoryBytes)
}

// The differential fuzzer adds and removes keys so often that few of its pages are written to twice.
func FuzzNewValuesAgainstStockIAVL(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		tw := newTwins(t, seed)
		tw.keys = min(tw.keys, 3000)
		tw.addTree("a")
		for i := range tw.keys {
			tw.set("a", fmt.Appendf(nil, "%x", i), []byte("first"))
		}
		tw.commit()
		for range 40 {
			for range tw.random.IntN(100) {
				length := []int{0, 1, 20, 20, 20, 300, largestRevisedBytes / 8}[tw.random.IntN(7)]
				tw.set("a", tw.key(), bytes.Repeat(randomBytes(tw.random, 1), length))
			}
			tw.compareReads(tw.db.Tree("a"), tw.stock["a"].ImmutableTree)
			tw.edit("a", tw.random.IntN(3))
			switch tw.commit(); tw.random.IntN(12) {
			case 0:
				tw.reopen()
			case 1:
				tw.rollBack()
			case 2:
				require.NoError(t, tw.db.Checkpoint())
			case 3:
				require.NoError(t, tw.db.Tree("a").Set(tw.key(), []byte("never committed")))
				tw.db.Discard()
			}
			view, err := tw.db.View(tw.readableVersion())
			require.NoError(t, err)
			tw.compareView(view)
		}
		require.NoError(t, tw.db.Scrub(t.Context(), func() {}))
	})
}

func TestOldVersionsKeepLessMemoryThanRecentOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit, cost = 200 << 20, 1 << 20
		var h history
		viewsAfter := func(blocks int, each time.Duration, bytes int64) int {
			for range blocks {
				time.Sleep(each)
				h.add(forest{"a": nil}.view(h.latest().version+1, tenure{}), map[string]treeCost{"a": {replaced: bytes}}, limit)
			}
			return h.inMemory("a")
		}
		require.Equal(t, 2+200, viewsAfter(300, 10*time.Millisecond, cost), "all that fit")
		require.Equal(t, 82, viewsAfter(300, 250*time.Millisecond, cost), "the last 20 s")
		require.Equal(t, 2+25, viewsAfter(300, time.Second, cost), "an eighth of the limit")
		require.Equal(t, 24, viewsAfter(300, time.Minute, 4*cost), "the last blocks, however slow")
	})
}

func TestKeysAndValuesOfEveryLengthAreKeptWhole(t *testing.T) {
	t.Parallel()
	tw := newTwins(t, 1)
	tw.addTree("a")
	for length := range 420 {
		key := append(make([]byte, length%70), byte(length%3))
		tw.set("a", key, randomBytes(tw.random, length))
		leaf := newLeaf(key, randomBytes(newRandom(1), length), 1)
		require.Equal(t, [][]byte{key, randomBytes(newRandom(1), length)}, [][]byte{leaf.key(), leaf.value()})
		if length%50 == 0 {
			tw.commit()
			require.NoError(t, tw.db.Checkpoint())
		}
	}
	tw.commit()
}

func TestAChunkWithANewKeyIsInTheCacheOnceBeforeAndAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	const chunks = 32
	db := builtStore(t, chunks*maxTips)
	forms := func() map[form]int {
		counts := map[form]int{}
		for e := range db.chunks.cache.all {
			if e.page == nil || !e.page.isIndex() {
				counts[e.form]++
			}
		}
		return counts
	}
	overwriteEvery(t, db, 2*maxTips)
	for i := range int64(chunks) {
		require.NoError(t, db.Tree("a").Set(append(numberedKey(i*maxTips+9), 'x'), []byte("new")))
	}
	must(db.Commit())
	require.Equal(t, map[form]int{asPage: chunks / 2}, forms(), "the others' pages count as unsaved")

	require.NoError(t, db.Checkpoint())
	misses := db.Stats().CacheMisses
	for i := range int64(chunks * maxTips) {
		require.NotNil(t, must(db.Tree("a").Get(numberedKey(i))))
	}
	require.Equal(t, misses, db.Stats().CacheMisses)
}
