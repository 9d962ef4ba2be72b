package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreReplaysOnThePagesThatItsImporterKept(t *testing.T) {
	t.Parallel()
	const keys = 20_000
	source, pin := servedState(t, newMemoryFolder(), keys)
	next := advance(t, source, keys, 500).Manifest()
	missesInReplay := func(keep bool) int64 {
		dir := newMemoryFolder()
		im := importerFor(t, dir, pin.Manifest())
		if keep {
			im.KeepPages(Options{})
		}
		fetch(t, im, pin, all)
		require.NoError(t, im.Finish())
		db := openInMemory(t, dir, Options{})
		db.Inherit(im)
		require.NoError(t, db.Apply(must(source.Changeset(next.Version)), next.AppHash()))
		_, _, misses := db.chunks.cache.usage()
		require.NoError(t, holds(db, next))
		return misses
	}
	require.Less(t, 3*missesInReplay(true), missesInReplay(false))
}
