package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExtraCheckpointIsMadeOnlyIfTheNextWouldComeTooLate(t *testing.T) {
	t.Parallel()
	db := &DB{options: Options{MemoryBytes: 8 << 20, CheckpointInterval: 100}, checkpoints: []*checkpoint{{version: 200}}}
	limit := db.options.unsavedBytes()
	for _, c := range []struct {
		version, percent, rate int64
		wanted                 bool
	}{{210, 49, 5, false}, {210, 51, 5, true}, {260, 66, 1, false}, {260, 69, 1, true}, {295, 80, 1, false}, {295, 80, 2, true}, {299, 88, 0, true}} {
		db.checkpointer.grown = limit * c.percent / 100
		require.Equal(t, c.wanted, db.wantsExtraCheckpoint(c.version, limit*c.rate/100), "%+v", c)
	}
}

func TestChangesAreSavedSoonerWhereTheIndexIsSmall(t *testing.T) {
	t.Parallel()
	db := &DB{options: Options{}.withDefaults(), checkpoints: []*checkpoint{{version: 200}}}
	db.checkpointer.grown = 460 << 20
	for indexMB, wanted := range map[int64]bool{11: true, 90: false} { // of 2 and 20 million accounts
		db.checkpointer.indexBytes = indexMB << 20
		require.Equal(t, wanted, db.wantsExtraCheckpoint(230, 8<<20), indexMB)
	}

	db = builtStore(t, 128*maxTips)
	overwriteEvery(t, db, 61)
	require.NoError(t, db.Checkpoint())
	require.Greater(t, db.checkpointer.indexBytes, int64(128*len(Hash{})))
}
