package tree

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// block draws the writes of one, in order. Most give a new value to a key that exists.
func (tw *twins) block() (edits []Edit) {
	deletes := []float64{0, 0, 0.02, 0.5}[tw.random.IntN(4)]
	for range []int{1, 5, 60}[tw.random.IntN(3)] {
		edit := Edit{Key: tw.key()}
		if tw.random.Float64() >= deletes {
			edit.Value = randomBytes(tw.random, []int{1, 10, 10, 600}[tw.random.IntN(4)])
		}
		edits = append(edits, edit)
	}
	slices.SortStableFunc(edits, func(a, b Edit) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(edits, func(a, b Edit) bool { return bytes.Equal(a.Key, b.Key) })
}

func (tw *twins) decide(edits []Edit, prepared *Prepared) {
	if prepared == nil {
		require.NoError(tw, tw.db.Tree("a").Write(edits))
	} else {
		require.True(tw, tw.db.Tree("a").Adopt(prepared))
	}
	for _, edit := range edits {
		if edit.Value != nil {
			must(tw.stock["a"].Set(edit.Key, edit.Value))
		} else {
			_, _, err := tw.stock["a"].Remove(edit.Key)
			require.NoError(tw, err)
		}
	}
	tw.commit()
}

// A checkpoint that is a few versions behind ends during the votes, and all that it frees is then spoilt.
func FuzzABlockThatLosesLeavesNoTrace(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		tw := newTwins(t, seed)
		tw.keys, tw.working = 12*maxTips, 1
		tw.options.MemoryBytes, tw.options.CheckpointInterval, tw.options.KeepRecent = 0, 1000, 3
		tw.reopen()
		tw.addTree("a")
		for range 4 * tw.keys {
			tw.set("a", tw.key(), randomBytes(tw.random, 100))
		}
		tw.commit()
		for due := int64(2); tw.working < 50; {
			blocks := [][]Edit{tw.block(), tw.block(), tw.block()}
			prepared := []*Prepared{tw.db.Tree("a").Prepare(blocks[0]), tw.db.Tree("a").Prepare(blocks[1]), nil}
			for ; tw.working > due+tw.random.Int64N(3); due += 1 + tw.random.Int64N(3) {
				due = max(due, tw.db.Earliest())
				require.NoError(t, tw.db.checkpointAndPrune(must(tw.db.View(due))))
				runtime.GC() // which ends the loans that no version has
				spoilFreeRoom(t, tw.db)
			}
			winner := tw.random.IntN(len(blocks))
			if tw.decide(blocks[winner], prepared[winner]); tw.random.IntN(20) == 0 {
				tw.reopen()
			}
			for version := tw.db.Earliest(); version < tw.working; version++ {
				tw.compareView(must(tw.db.View(version)))
			}
		}
		require.NoError(t, tw.db.Scrub(t.Context(), func() {}))
	})
}
