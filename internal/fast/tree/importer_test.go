package tree

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

type server interface {
	AppendChunk([]byte, Hash) ([]byte, error)
}

// servedState has an empty tree, one of a single leaf, two that are the same, and two levels of index if keys is large.
func servedState(t *testing.T, dir *memoryFolder, keys int) (*DB, *Pin) {
	db := openInMemory(t, dir, Options{KeepRecent: 1})
	db.AddTree("empty")
	require.NoError(t, db.AddTree("leaf").Set([]byte("key"), []byte{}))
	require.NoError(t, db.AddTree("a").Build(int64(keys), numberedLeaves))
	require.NoError(t, db.AddTree("twin 1").Build(100, numberedLeaves))
	require.NoError(t, db.AddTree("twin 2").Build(100, numberedLeaves))
	must(db.Commit())
	return db, advance(t, db, keys, keys/10)
}

func advance(t *testing.T, db *DB, keys, edits int) *Pin {
	m := commitBlock(t, db, uint64(db.Latest().Version), keys, edits)
	require.NoError(t, db.Checkpoint())
	return must(db.Pin(m.Version))
}

func missing(im *Importer) (ids []Hash) {
	for piece := range im.Pieces() {
		ids = append(ids, im.Missing(piece)...)
	}
	return ids
}

// fetch adds up to limit chunks, in random order and several at once, and returns how many.
func fetch(t *testing.T, im *Importer, from server, limit int) (fetched int) {
	for ids := missing(im); len(ids) > 0 && fetched < limit; ids = missing(im) {
		newRandom(1).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		var group errgroup.Group
		group.SetLimit(4)
		for _, id := range ids[:min(len(ids), limit-fetched)] {
			fetched++
			group.Go(func() error {
				chunk, err := from.AppendChunk(nil, id)
				return errors.Join(err, im.Add(id, chunk))
			})
		}
		require.NoError(t, group.Wait())
	}
	return fetched
}

const all = 1 << 30

func importerFor(t *testing.T, dir *memoryFolder, target Manifest) *Importer {
	im, err := openImporter(dir)
	require.NoError(t, err)
	require.NoError(t, im.Target(target))
	return im
}

func finish(t *testing.T, im *Importer, dir *memoryFolder) *DB {
	target := im.Manifest()
	require.True(t, im.Progress().Done)
	require.NoError(t, im.Finish())
	db := openInMemory(t, dir, Options{})
	require.NoError(t, holds(db, target))
	return db
}

func TestImportServesOnwardResumesAndCatchesUp(t *testing.T) {
	t.Parallel()
	source, pin := servedState(t, newMemoryFolder(), 20_000)
	dir, otherDir := newMemoryFolder(), newMemoryFolder()
	im := importerFor(t, dir, must(DecodeManifest(pin.Manifest().Encode())))
	require.Equal(t, []byte{0}, im.Have())
	fetch(t, im, pin, 100)
	before := im.Progress()
	require.Error(t, im.Finish())
	require.NoError(t, im.Close())
	_, err := open(dir, Options{})
	require.ErrorIs(t, err, ErrImporting)

	im = must(openImporter(dir))
	require.Equal(t, before, im.Progress())
	for _, id := range im.Missing(2) {
		require.NoError(t, im.Add(id, must(pin.AppendChunk(nil, id))))
	}
	require.Equal(t, []byte{0b101}, im.Have())
	fetch(t, im, pin, all)
	other := importerFor(t, otherDir, pin.Manifest())
	fetch(t, other, im, all)
	finish(t, im, dir)
	db := finish(t, other, otherDir)

	for range 4 {
		m := advance(t, source, 20_000, 30).Manifest()
		require.NoError(t, db.Apply(must(source.Changeset(m.Version)), m.AppHash()))
	}
	require.NoError(t, db.Checkpoint())
	require.NoError(t, db.Scrub(t.Context(), func() {}))
}

func TestANewTargetKeepsTheChunksThatDidNotChange(t *testing.T) {
	t.Parallel()
	source, pin := servedState(t, newMemoryFolder(), 10_000)
	dir := newMemoryFolder()
	im := importerFor(t, dir, pin.Manifest())
	require.Greater(t, fetch(t, im, pin, all), 150)
	later := advance(t, source, 10_000, 2)
	require.NoError(t, im.Target(later.Manifest()))
	require.Less(t, fetch(t, im, later, all), 20)
	finish(t, im, dir)
}

func TestADamagedStoreFetchesOnlyWhatItLost(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	_, pin := servedState(t, dir, 10_000)
	image := dir.afterPowerLoss(newRandom(1))
	require.NoError(t, pin.base.walk(pin.db.chunks, func(c chunkRoot) bool {
		if c.height <= span && c.hash[0] < 4 {
			image.files[chunksName].content[c.offset+5] ^= 1
		}
		return true
	}))
	require.ErrorIs(t, openInMemory(t, image, Options{}).Scrub(t.Context(), func() {}), ErrDamaged)

	im := importerFor(t, image, pin.Manifest())
	require.Less(t, fetch(t, im, pin, all), 25)
	finish(t, im, image)
}

func TestImportSurvivesPowerLossAtEveryPoint(t *testing.T) {
	t.Parallel()
	sourceDir, random := newMemoryFolder(), newRandom(1)
	source, first := servedState(t, sourceDir, 400)
	dir := sourceDir.afterPowerLoss(random) // It starts as an old copy of the source.
	second, third := advance(t, source, 400, 10), advance(t, source, 400, 10)
	var images []*memoryFolder
	dir.beforeChange = func() error {
		images = append(images, dir.afterPowerLoss(random), dir.afterPowerLoss(random))
		return nil
	}
	im := importerFor(t, dir, second.Manifest())
	fetchSlowly := func(from server) {
		for fetch(t, im, from, 3) > 0 {
			im.bookedAt = time.Time{}
		}
	}
	fetchSlowly(second)
	require.NoError(t, im.Target(third.Manifest()))
	fetchSlowly(third)
	require.NoError(t, im.Finish())

	for _, image := range images {
		if db, err := open(image, Options{}); err == nil {
			want := map[int64]*Pin{first.version: first, third.version: third}[db.Latest().Version]
			require.NoError(t, errors.Join(holds(db, want.Manifest()), db.Close()))
		} else {
			require.ErrorIs(t, err, ErrImporting)
		}
		im := importerFor(t, image, third.Manifest())
		fetch(t, im, third, all)
		finish(t, im, image)
	}
}

// reencode makes a data chunk of a page, with its leaves altered.
func reencode(p *page, alter func(tip uint16, n *ExportNode)) []byte {
	var e dataEncoder
	for _, s := range p.slots {
		if s.height > 0 {
			e.inner(s.version)
			continue
		}
		n := ExportNode{Key: p.keys.at(s.first), Value: p.values.at(s.first), Version: s.version}
		alter(s.first, &n)
		e.leaf(n.Key, n.Value, n.Version)
	}
	return e.finish(p.slots[0].height, p.size(0))
}

func TestForgedChunksAreRefusedWithNothingKept(t *testing.T) {
	t.Parallel()
	_, pin := servedState(t, newMemoryFolder(), 400)
	dir := newMemoryFolder()
	im := importerFor(t, dir, pin.Manifest())
	refuse := func(what string, id Hash, chunk []byte) {
		before := im.Progress()
		dir.beforeChange = func() error { return errors.New("a forgery reached the disk") }
		require.ErrorIs(t, im.Add(id, chunk), ErrForged, what)
		dir.beforeChange = nil
		require.Equal(t, before, im.Progress(), what)
	}

	root := pin.Tree("a").Hash()
	index := must(pin.AppendChunk(nil, root))
	for i := range index {
		flipped := bytes.Clone(index)
		flipped[i] ^= 1
		refuse("any bit of the index", root, flipped)
		refuse("a truncated index", root, index[:i])
	}
	stored := must(pin.db.chunks.read(pin.base.trees[0].root.extent))
	refuse("an index that brings inner keys", root, stored)
	require.NoError(t, im.Add(root, index))

	fetch(t, im, pin, len(im.Missing(0)))
	id := im.Missing(1)[0]
	honest := must(pin.AppendChunk(nil, id))
	p := must(decodeWire(honest))
	require.Equal(t, honest, reencode(p, func(uint16, *ExportNode) {}))
	refuse("a value", id, reencode(p, func(_ uint16, n *ExportNode) { n.Value = []byte("forged") }))
	refuse("a version", id, reencode(p, func(_ uint16, n *ExportNode) { n.Version++ }))
	refuse("another chunk", id, must(pin.AppendChunk(nil, im.Missing(1)[1])))
	for i := range honest {
		refuse("a truncation", id, honest[:i])
	}
	misordered := reencode(p, func(tip uint16, n *ExportNode) { n.Key = p.keys.at(p.slots[0].tips - 1 - tip) })
	refuse("misordered keys", id, misordered)
	refuse("misordered keys under their own hash", must(decodeWire(misordered)).rootHash(), misordered)

	bomb := must(zstd.NewWriter(nil)).EncodeAll(make([]byte, 64<<20), nil)
	for _, declared := range []int{64 << 20, 1 << 20} {
		refuse("a bomb", id, slices.Concat(appendNumber(bytes.Clone(honest[:2]), declared), bomb))
	}
	_, err := decompress(append(appendNumber(nil, 64<<20), bomb...))
	require.ErrorIs(t, err, errBomb)

	fetch(t, im, pin, all)
	finish(t, im, dir)
}

func TestAValueThatCompressesLikeABombIsStillServed(t *testing.T) {
	t.Parallel()
	source, dir := openInMemory(t, newMemoryFolder(), Options{}), newMemoryFolder()
	require.NoError(t, source.AddTree("a").Set([]byte("zeros"), make([]byte, 2<<20)))
	pin := must(source.Pin(must(source.Commit()).Version))
	im := importerFor(t, dir, pin.Manifest())
	fetch(t, im, pin, all)
	finish(t, im, dir)
}

func TestAPeerCannotFillTheDiskWithUncompressedChunks(t *testing.T) {
	t.Parallel()
	_, pin := servedState(t, newMemoryFolder(), 400)
	im := importerFor(t, newMemoryFolder(), pin.Manifest())
	fetch(t, im, pin, len(im.Missing(0)))
	id := im.Missing(1)[0]
	honest := must(pin.AppendChunk(nil, id))
	require.NoError(t, im.Add(id, slices.Concat(honest[:2], []byte{0}, must(decompress(honest[2:])))))
	require.Equal(t, honest, must(im.AppendChunk(nil, id)))
}

func TestAManifestMayNotRepeatAName(t *testing.T) {
	t.Parallel()
	honest := Manifest{Version: 1, Roots: []Root{{"a", Hash{1}}}}
	forgery := Manifest{Version: 1, Roots: []Root{{"a", Hash{2}}, {"a", Hash{1}}}}
	require.Equal(t, honest.AppHash(), forgery.AppHash())
	_, err := DecodeManifest(forgery.Encode())
	require.ErrorIs(t, err, ErrForged)
}

// FuzzChunks checks that nothing a peer sends can cause a panic, or pass for a chunk and yet read differently.
func FuzzChunks(f *testing.F) {
	db := openInMemory(f, newMemoryFolder(), Options{})
	pin := must(db.Pin(commitBlock(f, db, 1, 200, 100).Version))
	honest := map[Hash]*page{}
	require.NoError(f, pin.base.walk(db.chunks, func(c chunkRoot) bool {
		honest[c.hash] = must(decodeWire(must(pin.AppendChunk(nil, c.hash))))
		f.Add(must(pin.AppendChunk(nil, c.hash)))
		return true
	}))
	f.Add([]byte{1, 2, 0, 3, 2, 1, 1, 2, 1, 1, 'a', 'b', 'x', 'y'})
	f.Fuzz(func(t *testing.T, chunk []byte) {
		p, err := decodeWire(chunk)
		if err != nil {
			return
		}
		_ = p.checkOrder()
		receiptFor(p, location{})
		if want := honest[p.rootHash()]; want != nil {
			require.Equal(t, []any{want.slots, want.sizes, want.keys, want.values, want.below}, []any{p.slots, p.sizes, p.keys, p.values, p.below})
		}
	})
}
