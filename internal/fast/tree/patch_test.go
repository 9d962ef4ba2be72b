package tree

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// noisyLeaves make chunks that are large enough to be worth patching.
func noisyLeaves(from, to int64, emit func(key, value []byte)) {
	for i := from; i < to; i++ {
		emit(numberedKey(i), randomBytes(newRandom(uint64(i)), 40))
	}
}

func noisyStore(t *testing.T, dir *memoryFolder, keys int64, options Options) *DB {
	db := openInMemory(t, dir, options)
	require.NoError(t, db.AddTree("a").Build(keys, noisyLeaves))
	must(db.Commit())
	return db
}

// overwriteSome depends on the version alone.
func overwriteSome(t *testing.T, db *DB, count int) Manifest {
	tree, random := db.Tree("a"), newRandom(uint64(db.Latest().Version))
	for range count {
		require.NoError(t, tree.Set(numberedKey(random.Int64N(tree.Size())), randomBytes(random, random.IntN(80))))
	}
	return must(db.Commit())
}

func patchesOf(t *testing.T, db *DB) (found []location) {
	pin := must(db.Pin(db.Latest().Version))
	defer pin.Release()
	require.NoError(t, pin.base.walk(db.chunks, func(c chunkRoot) bool {
		if c.isPatch() {
			found = append(found, c.location)
		}
		return true
	}))
	return found
}

func TestPatchedChunksAreServedWhole(t *testing.T) {
	t.Parallel()
	const chunks = 128
	db := noisyStore(t, newMemoryFolder(), chunks*maxTips, Options{})
	whole := db.Stats().WrittenBytes
	m := overwriteEvery(t, db, maxTips)
	require.NoError(t, db.Checkpoint())
	require.Len(t, patchesOf(t, db), chunks)
	require.Less(t, db.Stats().WrittenBytes-whole, whole/4)

	dir := newMemoryFolder()
	im := importerFor(t, dir, m)
	fetch(t, im, must(db.Pin(m.Version)), all)
	require.Less(t, finish(t, im, dir).Stats().FileBytes, whole*11/10)
}

func TestPatchesKeepTheDiskBounded(t *testing.T) {
	t.Parallel()
	for _, memory := range []int64{1, 0} {
		dir := newMemoryFolder()
		db := noisyStore(t, dir, 80*maxTips, Options{MemoryBytes: memory, KeepRecent: 1})
		oneCopy := db.Stats().FileBytes
		for range 200 {
			overwriteSome(t, db, 20)
			require.NoError(t, db.Checkpoint())
			require.Less(t, db.Stats().FileBytes, oneCopy*9/4)
		}
		require.Greater(t, db.Stats().WrittenBytes, 15*oneCopy)
		require.NoError(t, holds(openInMemory(t, dir, Options{}), db.Latest()))
	}
}

func TestAPatchedFileLevelsOff(t *testing.T) {
	t.Parallel()
	db := noisyStore(t, newMemoryFolder(), 80*maxTips, Options{KeepRecent: 1})
	oneCopy := db.Stats().FileBytes
	for range 2000 {
		overwriteSome(t, db, 20)
		require.NoError(t, db.Checkpoint())
	}
	require.Less(t, db.Stats().FileBytes, 3*oneCopy)
	require.Greater(t, db.Stats().WrittenBytes, 150*oneCopy)
}

// Each version here is made before the last one's checkpoint, so its page descends from the first chunk, which is long gone.
func TestABusyPageIsNeverPatchedOverAFreedBase(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	db := noisyStore(t, dir, 4*maxTips, Options{CheckpointInterval: 1000, KeepRecent: 1})
	for i := range uint64(12) {
		before, length := db.latest(), 10
		if i < 6 {
			length = 5000 // too much for a patch
		}
		require.NoError(t, db.Tree("a").Set(numberedKey(0), randomBytes(newRandom(i), length)))
		if must(db.Commit()); i > 0 {
			require.NoError(t, db.checkpointAndPrune(before))
		}
		require.NoError(t, db.Scrub(t.Context(), func() {}))
	}
	require.NoError(t, holds(openInMemory(t, dir, Options{}), db.Latest()))
}

func TestPowerLossAtEveryPointLosesNoPatch(t *testing.T) {
	t.Parallel()
	random, dir, options := newRandom(1), newMemoryFolder(), Options{CheckpointInterval: 2, KeepRecent: 2}
	db := noisyStore(t, dir, 4*maxTips, options)
	var committed atomic.Int64
	least, manifests := map[*memoryFolder]int64{}, map[int64]Manifest{1: db.Latest()}
	dir.beforeChange = func() error {
		for range 3 {
			least[dir.afterPowerLoss(random)] = committed.Load()
		}
		return nil
	}
	for version := int64(2); version <= 24; version++ {
		manifests[version] = overwriteSome(t, db, 4)
		if committed.Store(version); version%4 == 0 {
			require.NoError(t, db.Checkpoint())
		}
	}
	require.NotEmpty(t, patchesOf(t, db))
	require.NoError(t, db.Close())

	for image, least := range least {
		db := must(open(image, options))
		require.GreaterOrEqual(t, db.Latest().Version, least)
		require.NoError(t, errors.Join(holds(db, manifests[db.Latest().Version]), holds(db, manifests[db.Earliest()])))
		next := overwriteSome(t, db, 4)
		require.NoError(t, errors.Join(db.Checkpoint(), db.Close()))
		db = must(open(image.afterPowerLoss(random), options))
		require.NoError(t, errors.Join(holds(db, next), db.Close()))
	}
}

func TestADamagedPatchOrBaseIsFoundAndAloneFetchedAgain(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	source := noisyStore(t, dir, 8*maxTips, Options{})
	m := overwriteEvery(t, source, maxTips)
	require.NoError(t, source.Checkpoint())
	at := patchesOf(t, source)[3]
	for _, e := range []extent{at.extent, at.base} {
		for offset := e.offset; offset < e.end(); offset += int64(e.length) / 20 {
			image := dir.afterPowerLoss(newRandom(1))
			image.files[chunksName].content[offset] ^= 4
			db := openInMemory(t, image, Options{})
			require.ErrorIs(t, holds(db, m), ErrDamaged)
			require.ErrorIs(t, db.Tree("a").Write([]Edit{{numberedKey(0), []byte{1}}, {numberedKey(3 * maxTips), []byte{1}}}), ErrDamaged)
			_, err := db.Commit()
			require.ErrorIs(t, err, ErrDamaged)

			im, otherDir := importerFor(t, image, m), newMemoryFolder()
			require.Equal(t, 2, fetch(t, im, must(source.Pin(m.Version)), all), "the index, and that chunk")
			require.NoError(t, im.Close())
			im, other := must(openImporter(image)), importerFor(t, otherDir, m)
			fetch(t, other, im, all)
			finish(t, im, image)
			finish(t, other, otherDir)
		}
	}
}

func TestWrongBytesThatPassTheChecksumGiveNoWrongHash(t *testing.T) {
	t.Parallel()
	const spoilt = maxTips + 20
	want := noisyStore(t, newMemoryFolder(), 4*maxTips, Options{})
	for _, spoil := range []func(*page) (from, to int64){
		func(p *page) (_, _ int64) { p.values.at(spoilt % maxTips)[0]++; return maxTips + 16, maxTips + 24 },
		func(p *page) (_, _ int64) { p.groupHashes[100]++; return maxTips, 2 * maxTips },
	} {
		for key := int64(maxTips); key < 2*maxTips; key += 3 {
			db := noisyStore(t, newMemoryFolder(), 4*maxTips, Options{})
			at := &must(db.chunks.load(db.checkpoints[0].trees[0].root.address)).below[spoilt/maxTips].address
			p := &must(db.chunks.look(at, nil)).page // which points into the cache
			from, to := spoil(p)
			_, proofErr := db.latest().Tree("a").Prove(numberedKey(key))
			if err := db.Tree("a").Set(numberedKey(key), []byte("new")); from <= key && key < to {
				require.ErrorIs(t, err, ErrDamaged)
				require.ErrorIs(t, proofErr, ErrDamaged)
			} else {
				require.NoError(t, errors.Join(err, proofErr, want.Tree("a").Set(numberedKey(key), []byte("new"))))
				require.Equal(t, want.Working(), db.Working())
				want.Discard()
			}
			require.ErrorIs(t, must(db.chunks.load(*at)).verifyAll(), ErrDamaged)
		}
	}
}
