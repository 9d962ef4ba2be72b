package tree

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (tw *twins) writeBatch(name string, count int) {
	edits, deletes := make([]Edit, count), []float64{0, 0.02, 0.4}[tw.random.IntN(3)]
	for i := range edits {
		if edits[i].Key = tw.key(); tw.random.Float64() >= deletes {
			edits[i].Value = randomBytes(tw.random, tw.random.IntN(80))
		}
	}
	if order := tw.random.IntN(6); order > 0 {
		slices.SortStableFunc(edits, func(a, b Edit) int { return bytes.Compare(a.Key, b.Key) })
		if order > 1 {
			edits = slices.CompactFunc(edits, func(a, b Edit) bool { return bytes.Equal(a.Key, b.Key) })
		}
	}
	require.NoError(tw, tw.db.Tree(name).Write(edits))
	for _, edit := range edits {
		if edit.Value != nil {
			must(tw.stock[name].Set(edit.Key, edit.Value))
		} else if _, _, err := tw.stock[name].Remove(edit.Key); err != nil {
			tw.Fatal(err)
		}
	}
}

func FuzzBatchesAgainstStockIAVL(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		tw := newTwins(t, seed)
		tw.keys = min(tw.keys, 4000)
		tw.addTree("a")
		tw.writeBatch("a", 3*tw.keys)
		tw.commit()
		for range 30 {
			for range 1 + tw.random.IntN(2) {
				tw.writeBatch("a", []int{2, 10, 30, 10 * editsPerFork}[tw.random.IntN(4)])
			}
			switch tw.commit(); tw.random.IntN(8) {
			case 0:
				tw.reopen()
			case 1:
				tw.rollBack()
			case 2, 3:
				require.NoError(t, tw.db.Checkpoint())
			}
			tw.compareView(must(tw.db.View(tw.readableVersion())))
		}
		require.NoError(t, tw.db.Scrub(t.Context(), func() {}))
	})
}
