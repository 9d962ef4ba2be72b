package tree

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The twin takes the same edits one by one, and stays in memory.
func TestPatchesOutlastRollbacksPruningAndPowerLossBesideAPeer(t *testing.T) {
	t.Parallel()
	const keys = 70 * maxTips
	for seed, memory := range []int64{1, 400 << 10, 0} {
		random, dir, options := newRandom(uint64(seed)), newMemoryFolder(), Options{MemoryBytes: memory, CheckpointInterval: 3, KeepRecent: 4}
		db, twin := noisyStore(t, dir, keys, options), noisyStore(t, newMemoryFolder(), keys, Options{CheckpointInterval: 1 << 30})
		for range 12 {
			var done atomic.Bool
			var peer sync.WaitGroup
			peer.Go(func() {
				for back := int64(0); !done.Load() && !t.Failed(); back++ {
					if _, err := db.Changeset(max(2, db.Latest().Version-back%10)); !errors.Is(err, ErrNoVersion) {
						assert.NoError(t, err)
					}
				}
			})
			for range 4 + random.IntN(8) {
				var edits []Edit
				for key := random.Int64N(3); key < keys+50; key += 1 + random.Int64N(1+key/8) {
					edit := Edit{numberedKey(key), randomBytes(random, 1+random.IntN(80))}
					if random.IntN(40) == 0 {
						edit.Value = nil
					}
					edits = append(edits, edit)
					require.NoError(t, twin.Tree("a").Write([]Edit{edit}))
				}
				require.NoError(t, db.Tree("a").Write(edits))
				require.Equal(t, must(twin.Commit()), must(db.Commit()))
			}
			done.Store(true)
			peer.Wait()
			if random.IntN(2) == 0 {
				to := db.Latest().Version - 1 - random.Int64N(3)
				require.NoError(t, errors.Join(db.Rollback(to), twin.Rollback(to)))
			} else {
				dir.mu.Lock() // a checkpoint may be under way
				image := dir.afterPowerLoss(random)
				dir.mu.Unlock()
				require.NoError(t, db.Close())
				dir, db = image, openInMemory(t, image, options)
			}
			require.NoError(t, errors.Join(holds(db, twin.Latest()), db.Scrub(t.Context(), func() {})))
		}
		require.NoError(t, db.Checkpoint())
		require.NotEmpty(t, patchesOf(t, db))
		other := newMemoryFolder()
		im := importerFor(t, other, twin.Latest())
		fetch(t, im, must(db.Pin(db.Latest().Version)), all)
		finish(t, im, other)
	}
}
