package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each key is read twice in each state, so that the second answer is one that was remembered.
func TestARememberedReadAnswersOnlyForItsOwnState(t *testing.T) {
	t.Parallel()
	db, key := openInMemory(t, newMemoryFolder(), Options{}), []byte("key")
	tree, other := db.AddTree("a"), db.AddTree("b")
	require.NoError(t, tree.Set([]byte("neighbour"), []byte{}))
	require.NoError(t, other.Set(key, []byte("another tree's")))
	must(db.Commit())
	reads := func(from interface{ Get([]byte) ([]byte, error) }, want []byte) {
		t.Helper()
		require.Equal(t, [][]byte{want, want}, [][]byte{must(from.Get(key)), must(from.Get(key))})
	}
	largest := len(recentRead{}.data) - len(key)
	values := [][]byte{nil, {}, []byte("a"), nil, randomBytes(newRandom(1), largest), randomBytes(newRandom(2), largest+1)}
	for i, value := range values[1:] {
		reads(tree, values[i])
		require.NoError(t, tree.Write([]Edit{{key, []byte("discarded")}}))
		db.Working()
		reads(tree, []byte("discarded"))
		db.Discard()
		require.NoError(t, tree.Write([]Edit{{key, value}}))
		reads(tree, value)
		reads(other, []byte("another tree's"))
		must(db.Commit())
	}
	for i, value := range values {
		reads(must(db.View(int64(i+1))).Tree("a"), value)
	}
	require.NoError(t, db.Rollback(2))
	require.NoError(t, tree.Set(key, []byte("b")))
	reads(must(db.View(must(db.Commit()).Version)).Tree("a"), []byte("b"))
}
