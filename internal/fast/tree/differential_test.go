package tree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"cosmossdk.io/log"
	"github.com/cosmos/iavl"
	iavldb "github.com/cosmos/iavl/db"
	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/require"
)

func newStock(initialVersion int64) *iavl.MutableTree {
	// On a MemDB, IAVL deadlocks if it flushes in the middle of a rollback.
	return iavl.NewMutableTree(iavldb.NewMemDB(), 10_000, true, log.NewNopLogger(),
		iavl.InitialVersionOption(uint64(initialVersion)), iavl.FlushThresholdOption(1<<30))
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func randomBytes(random *rand.Rand, length int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte(random.IntN(16))
	}
	return b
}

// twins does the same to a store and to stock IAVL, and compares all that can be seen of them.
type twins struct {
	*testing.T
	random   *rand.Rand
	dir      *memoryFolder
	options  Options
	db       *DB
	keys     int // how many different ones are drawn
	working  int64
	stock    map[string]*iavl.MutableTree
	versions map[int64]map[string]*iavl.MutableTree // which trees each version had
}

func newTwins(t *testing.T, seed uint64) *twins {
	random := newRandom(seed)
	tw := &twins{
		T: t, random: random, dir: newMemoryFolder(), keys: []int{6, 100, 1500, 12_000}[random.IntN(4)],
		working: []int64{1, 1, 7, 1 << 40}[random.IntN(4)],
		stock:   map[string]*iavl.MutableTree{}, versions: map[int64]map[string]*iavl.MutableTree{},
		options: Options{
			MemoryBytes:        []int64{1, 300 << 10, 0}[random.IntN(3)],
			CheckpointInterval: []int64{1, 3, 10}[random.IntN(3)],
			KeepRecent:         []int64{0, 1, 6}[random.IntN(3)],
			OnDamage:           func(err error) { t.Errorf("damage was reported: %v", err) },
		},
	}
	tw.reopen()
	t.Cleanup(func() { require.NoError(t, tw.db.Close()) })
	require.NoError(t, tw.db.SetInitialVersion(tw.working))
	return tw
}

func (tw *twins) reopen() {
	if tw.db != nil {
		require.NoError(tw, tw.db.Close())
	}
	db, err := open(tw.dir, tw.options)
	require.NoError(tw, err)
	tw.db = db
}

func (tw *twins) key() []byte { return fmt.Appendf(nil, "%x", tw.random.IntN(tw.keys)) }

func (tw *twins) bound() []byte {
	if tw.random.IntN(4) == 0 {
		return nil
	}
	return tw.key()
}

func (tw *twins) names() []string { return slices.Sorted(maps.Keys(tw.stock)) }

func (tw *twins) addTree(name string) {
	tw.db.DeleteTree(name)
	tw.db.AddTree(name)
	tw.stock[name] = newStock(tw.working)
}

func (tw *twins) set(name string, key, value []byte) {
	require.NoError(tw, tw.db.Tree(name).Set(key, value))
	_, err := tw.stock[name].Set(key, value)
	require.NoError(tw, err)
}

func (tw *twins) edit(name string, count int) {
	deletes := []float64{0, 0.3, 0.9}[tw.random.IntN(3)]
	for range count {
		if key := tw.key(); tw.random.Float64() >= deletes {
			tw.set(name, key, randomBytes(tw.random, tw.random.IntN(20)))
		} else {
			require.NoError(tw, tw.db.Tree(name).Delete(key))
			_, _, err := tw.stock[name].Remove(key)
			require.NoError(tw, err)
		}
	}
}

func (tw *twins) commit() {
	m, err := tw.db.Commit()
	require.NoError(tw, err)
	want := Manifest{Version: tw.working, Roots: []Root{}}
	for _, name := range tw.names() {
		hash, version, err := tw.stock[name].SaveVersion()
		require.NoError(tw, err)
		require.Equal(tw, tw.working, version)
		want.Roots = append(want.Roots, Root{name, Hash(hash)})
	}
	require.Equal(tw, want, m)
	tw.versions[tw.working] = maps.Clone(tw.stock)
	tw.working++
}

func (tw *twins) readableVersion() int64 {
	earliest := tw.db.Earliest()
	return earliest + tw.random.Int64N(tw.working-earliest)
}

func (tw *twins) rollBack() {
	// A checkpoint under way may prune, but never what is readable.
	version := tw.readableVersion()
	require.NoError(tw, tw.db.Rollback(version))
	tw.stock, tw.working = maps.Clone(tw.versions[version]), version+1
	for _, stock := range tw.stock {
		require.NoError(tw, stock.LoadVersionForOverwriting(version))
	}
}

type readable interface {
	Get(key []byte) ([]byte, error)
	Iterator(start, end []byte, ascending bool) *Iterator
	Size() int64
}

func (tw *twins) compareReads(ours readable, stock *iavl.ImmutableTree) {
	require.Equal(tw, stock.Size(), ours.Size())
	for range 10 {
		key := tw.key()
		want, err := stock.Get(key)
		require.NoError(tw, err)
		got, err := ours.Get(key)
		require.NoError(tw, err)
		require.Equal(tw, want, got)
	}
	start, end, ascending := tw.bound(), tw.bound(), tw.random.IntN(2) == 0
	want, err := stock.Iterator(start, end, ascending)
	require.NoError(tw, err)
	got := ours.Iterator(start, end, ascending)
	for range 300 {
		if require.Equal(tw, want.Valid(), got.Valid()); !want.Valid() {
			break
		}
		require.True(tw, bytes.Equal(want.Key(), got.Key()) && bytes.Equal(want.Value(), got.Value()))
		want.Next()
		got.Next()
	}
	require.NoError(tw, errors.Join(got.Close(), want.Close()))
}

func (tw *twins) compareProof(ours *Reader, stock *iavl.ImmutableTree, key []byte) {
	got, err := ours.Prove(key)
	want, stockErr := stock.GetProof(key)
	if require.Equal(tw, stockErr == nil, err == nil, "%v, %v", stockErr, err); err != nil {
		return
	}
	require.Equal(tw, must(want.Marshal()), must(got.Marshal()))
	// ICS-23 cannot verify an empty value.
	if leaf := got.GetExist(); leaf != nil && len(leaf.Value) > 0 {
		require.True(tw, ics23.VerifyMembership(ics23.IavlSpec, stock.Hash(), got, key, leaf.Value))
	} else if leaf == nil {
		require.Equal(tw, ics23.VerifyNonMembership(ics23.IavlSpec, stock.Hash(), want, key),
			ics23.VerifyNonMembership(ics23.IavlSpec, stock.Hash(), got, key))
	}
}

func (tw *twins) compareView(view *View) {
	trees := tw.versions[view.version]
	require.Len(tw, view.trees, len(trees))
	for _, name := range slices.Sorted(maps.Keys(trees)) {
		stock, err := trees[name].GetImmutable(view.version)
		require.NoError(tw, err)
		r := view.Tree(name)
		require.Equal(tw, Hash(stock.Hash()), r.Hash())
		tw.compareReads(r, stock)
		for _, key := range [][]byte{tw.key(), tw.key(), {0}, {0xff}} {
			tw.compareProof(r, stock, key)
		}
	}
}

func (tw *twins) step() {
	for _, name := range tw.names() {
		tw.edit(name, []int{0, 1, 5, min(tw.keys, 300)}[tw.random.IntN(4)])
		if tw.random.IntN(4) == 0 {
			tw.compareReads(tw.db.Tree(name), tw.stock[name].ImmutableTree)
			tw.db.Working()
			tw.edit(name, 3)
		}
	}
	switch name := string(rune('a' + tw.random.IntN(4))); tw.random.IntN(15) {
	case 0:
		if name != "a" {
			tw.addTree(name)
			tw.edit(name, tw.random.IntN(3))
		}
	case 1:
		if name != "a" {
			tw.db.DeleteTree(name)
			delete(tw.stock, name)
		}
	}
	tw.commit()
	switch tw.random.IntN(12) {
	case 0:
		tw.reopen()
	case 1:
		tw.rollBack()
	case 2:
		require.NoError(tw, tw.db.Checkpoint())
	case 3:
		require.NoError(tw, tw.db.Tree("a").Set(tw.key(), []byte("never committed")))
		tw.db.AddTree("never committed")
		tw.db.Discard()
	case 4:
		pin, err := tw.db.Pin(tw.readableVersion())
		require.NoError(tw, err)
		for range 8 {
			tw.edit("a", 20)
			tw.commit()
			require.NoError(tw, tw.db.Checkpoint())
		}
		tw.compareView(pin.View)
		pin.Release()
	}
	view, err := tw.db.View(tw.readableVersion())
	require.NoError(tw, err)
	tw.compareView(view)
}

func FuzzAgainstStockIAVL(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		tw := newTwins(t, seed)
		for _, name := range []string{"a", "b"} {
			tw.addTree(name)
		}
		for range tw.keys / 2 {
			tw.set("a", tw.key(), []byte("first"))
		}
		tw.commit()
		for range 40 {
			tw.step()
		}
		require.NoError(t, tw.db.Scrub(t.Context(), func() {}))
	})
}

func openInMemory(t testing.TB, dir *memoryFolder, options Options) *DB {
	db, err := open(dir, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func numberedKey(i int64) []byte { return fmt.Appendf(nil, "key %09d", i) }

func numberedLeaves(from, to int64, emit func(key, value []byte)) {
	for i := from; i < to; i++ {
		emit(numberedKey(i), fmt.Append(nil, i*i))
	}
}

func TestBuildEqualsAscendingInsertion(t *testing.T) {
	t.Parallel()
	counts := []int64{4096, 4097, 6144, 6145, 8192, 8193, 12_289, 30_000}
	for count := range int64(200) {
		counts = append(counts, count)
	}
	for _, count := range counts {
		stock := newStock(5)
		numberedLeaves(0, count, func(key, value []byte) { must(stock.Set(key, value)) })
		must(stock.Set(numberedKey(count/2), []byte("set after the build")))

		dir := newMemoryFolder()
		db := openInMemory(t, dir, Options{})
		require.NoError(t, db.SetInitialVersion(5))
		require.NoError(t, db.AddTree("a").Build(count, numberedLeaves))
		require.NoError(t, db.Tree("a").Set(numberedKey(count/2), []byte("set after the build")))
		require.Equal(t, Hash(stock.WorkingHash()), must(db.Commit()).Roots[0].Hash, "%d leaves", count)
		require.NoError(t, openInMemory(t, dir, Options{}).Scrub(t.Context(), func() {}))
	}
}

func TestBuildRefusesKeysOutOfOrder(t *testing.T) {
	t.Parallel()
	for _, repeated := range []int64{1, 8192} {
		err := openInMemory(t, newMemoryFolder(), Options{}).AddTree("a").Build(20_000, func(from, to int64, emit func(key, value []byte)) {
			for i := from; i < to; i++ {
				emit(numberedKey(i-min(1, i/repeated)), []byte("value"))
			}
		})
		require.ErrorIs(t, err, errOutOfOrder)
	}
}

func streamOf(nodes []ExportNode) func() (ExportNode, error) {
	return func() (n ExportNode, err error) {
		if len(nodes) == 0 {
			return n, io.EOF
		}
		n, nodes = nodes[0], nodes[1:]
		return n, nil
	}
}

func stockExport(t *testing.T, keys int) (nodes []ExportNode, hash Hash) {
	random, stock := newRandom(1), newStock(1)
	for range 3 {
		for range keys / 3 {
			must(stock.Set(randomBytes(random, 8), randomBytes(random, 8)))
		}
		_, _, err := stock.SaveVersion()
		require.NoError(t, err)
	}
	exporter := must(stock.Export())
	defer exporter.Close()
	for {
		n, err := exporter.Next()
		if errors.Is(err, iavl.ErrorExportDone) {
			return nodes, Hash(stock.Hash())
		}
		require.NoError(t, err)
		nodes = append(nodes, ExportNode(*n))
	}
}

func TestImportAndExportAsStockDoes(t *testing.T) {
	t.Parallel()
	nodes, hash := stockExport(t, 20_000)
	db := openInMemory(t, newMemoryFolder(), Options{})
	require.NoError(t, db.SetInitialVersion(3))
	require.NoError(t, db.AddTree("a").Import(streamOf(nodes)))
	require.Equal(t, hash, must(db.Commit()).Roots[0].Hash)

	var exported []ExportNode
	require.NoError(t, must(db.Pin(3)).Tree("a").Export(func(n ExportNode) error {
		exported = append(exported, n)
		return nil
	}))
	require.Equal(t, nodes, exported)
}

func TestImportRefusesAnUnsoundExport(t *testing.T) {
	t.Parallel()
	nodes, _ := stockExport(t, 300)
	root := len(nodes) - 1
	for name, forge := range map[string]func([]ExportNode) []ExportNode{
		"an inner key":     func(n []ExportNode) []ExportNode { n[root].Key = n[0].Key; return n },
		"a height":         func(n []ExportNode) []ExportNode { n[root].Height++; return n },
		"a future version": func(n []ExportNode) []ExportNode { n[0].Version = 4; return n },
		"misordered keys":  func(n []ExportNode) []ExportNode { n[0].Key = []byte{0xff}; return n },
		"a truncation":     func(n []ExportNode) []ExportNode { return n[:root] },
		"no children":      func(n []ExportNode) []ExportNode { return n[root:] },
	} {
		db := openInMemory(t, newMemoryFolder(), Options{})
		require.NoError(t, db.SetInitialVersion(3))
		require.ErrorIs(t, db.AddTree("a").Import(streamOf(forge(slices.Clone(nodes)))), ErrForged, name)
		require.Zero(t, db.Tree("a").Size())
	}
}
