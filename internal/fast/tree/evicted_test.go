package tree

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (h *history) inMemory(name string) (versions int) {
	for _, view := range h.views {
		if r := view.Tree(name); r != nil && r.evicted == nil {
			versions++
		}
	}
	return versions
}

// busyAndQuietTrees commits blocks of which each fills the history with tree a, and adds one key to tree b.
func busyAndQuietTrees(t *testing.T, blocks int64) (db *DB, saved []Manifest) {
	db = builtStore(t, 512*maxTips)
	db.options.Lent = func() int64 { return 1 << 30 } // so that no checkpoint comes out of turn
	db.options.MemoryBytes = 8 * (256 << 10)
	quiet := db.AddTree("b")
	for i := range blocks {
		require.NoError(t, quiet.Set(numberedKey(i), fmt.Append(nil, "packet ", i)))
		saved = append(saved, overwriteEvery(t, db, 61))
	}
	return db, saved
}

func TestABusyTreeDoesNotPushOutTheVersionsOfAQuietOne(t *testing.T) {
	t.Parallel()
	const blocks = 20
	db, saved := busyAndQuietTrees(t, blocks)
	require.Equal(t, 2, db.history.inMemory("a"))
	for i, m := range saved {
		view := must(db.View(m.Version))
		require.Equal(t, m, view.Manifest())
		require.Equal(t, fmt.Append(nil, "packet ", i), must(view.Tree("b").Get(numberedKey(int64(i)))))
		require.NotNil(t, must(view.Tree("b").Prove(numberedKey(int64(i)+1))).GetNonexist())
	}
	require.Empty(t, db.rebuilt.recent, "nothing was replayed")
}

func TestAnEvictedTreeIsReplayedAloneWhenItIsRead(t *testing.T) {
	t.Parallel()
	db, saved := busyAndQuietTrees(t, 6)
	view := must(db.View(saved[2].Version))
	require.EqualValues(t, 512*maxTips, view.Tree("a").Size())
	require.Empty(t, db.rebuilt.recent)
	require.Equal(t, fmt.Append(nil, "after version ", saved[1].Version), must(view.Tree("a").Get(numberedKey(61))))
	require.Len(t, db.rebuilt.recent, 1)
	require.Nil(t, db.rebuilt.recent[0].Tree("b"))

	require.NoError(t, db.Checkpoint())
	for _, m := range saved {
		require.NoError(t, holds(db, m))
		require.NoError(t, query(db, m.Version, numberedKey(61)))
	}
}

func TestAnEvictedTreeOfAVersionThatIsGoneGivesNoAnswer(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*DB) error{
		"pruned":      func(db *DB) error { db.SetKeepRecent(1); return db.checkpointTwice(t) },
		"rolled back": func(db *DB) error { return db.Rollback(2) },
	} {
		db, saved := busyAndQuietTrees(t, 6)
		r := must(db.View(saved[2].Version)).Tree("a")
		require.NoError(t, remove(db), name)
		_, err := r.Get(numberedKey(0))
		require.ErrorIs(t, err, ErrNoVersion, name)
		_, err = r.Prove(numberedKey(0))
		require.ErrorIs(t, err, ErrNoVersion, name)
		require.ErrorIs(t, r.Iterator(nil, nil, true).Error(), ErrNoVersion, name)
		require.ErrorIs(t, r.Export(func(ExportNode) error { return nil }), ErrNoVersion, name)
	}
}

func (db *DB) checkpointTwice(t *testing.T) error {
	require.NoError(t, db.Checkpoint())
	overwriteEvery(t, db, 61)
	return db.Checkpoint()
}

func TestAReplayedTreeMustHaveTheHashThatItHad(t *testing.T) {
	t.Parallel()
	db, saved := busyAndQuietTrees(t, 6)
	db.history.find(saved[2].Version).Tree("a").evicted.hash[0]++
	_, err := must(db.View(saved[2].Version)).Tree("a").Get(numberedKey(0))
	require.ErrorIs(t, err, ErrDamaged)
}

// Each round of a slow block is prepared anew.
func TestAWriteThatWasPreparedInVainHidesNoCostOfTheNext(t *testing.T) {
	t.Parallel()
	db := builtStore(t, 8*maxTips)
	overwriteEvery(t, db, 61)
	edits := []Edit{{numberedKey(0), []byte("new")}, {numberedKey(122), []byte("new")}}
	first, second := db.Tree("a").Prepare(edits), db.Tree("a").Prepare(edits)
	require.Equal(t, first.cost.replaced, second.cost.replaced)
}

func TestTheLastReplayOfEachTreeIsKept(t *testing.T) {
	t.Parallel()
	const limit, large = 100, 101
	var r rebuiltViews
	keptAfter := func(only string, bytes int64) (kept []string) {
		r.add(rebuiltView{only: only, bytes: bytes}, limit)
		for _, v := range r.recent {
			kept = append(kept, v.only)
		}
		return kept
	}
	require.Equal(t, []string{"acc"}, keptAfter("acc", large))
	require.Equal(t, []string{"acc", "bank"}, keptAfter("bank", large))
	require.Equal(t, []string{"bank", "acc"}, keptAfter("acc", large))
	for range 20 {
		keptAfter("ibc", 1)
	}
	require.Equal(t, slices.Concat([]string{"bank", "acc"}, slices.Repeat([]string{"ibc"}, 8)), keptAfter("ibc", 1))
	require.Equal(t, slices.Concat(slices.Repeat([]string{"ibc"}, 7), []string{""}), keptAfter("", large), "all trees")
	require.Equal(t, []string{"ibc", "bank"}, keptAfter("bank", large))
}
