package tree

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/require"
)

func TestReopensFromDiskAndLocksItsFolder(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	db := must(Open(path, Options{}))
	commitBlock(t, db, 1, 100, 100)
	last := commitBlock(t, db, 2, 100, 100)
	_, err := Open(path, Options{})
	require.ErrorContains(t, err, "in use")
	require.NoError(t, db.Close())

	db = must(Open(path, Options{}))
	require.NoError(t, errors.Join(holds(db, last), db.Close()))
}

func TestQueriesBesideCommits(t *testing.T) {
	t.Parallel()
	const keys = 600
	// With no cache and little kept, the room of chunks is reused right under the readers.
	for _, options := range []Options{{MemoryBytes: 1, KeepRecent: 2}, {CheckpointInterval: 2, KeepRecent: 5}} {
		options.OnDamage = func(err error) { t.Errorf("damage was reported: %v", err) }
		db := openInMemory(t, newMemoryFolder(), options)
		commitBlock(t, db, 0, keys, keys)
		working := db.Tree("a")
		var done atomic.Bool
		var readers sync.WaitGroup
		for reader := range uint64(4) {
			readers.Go(func() {
				for random := newRandom(reader); !done.Load(); {
					key := numberedKey(random.Int64N(keys))
					_, err := working.Get(key)
					if err == nil {
						err = query(db, db.Latest().Version-random.Int64N(3), key)
					}
					if err != nil && !errors.Is(err, ErrNoVersion) {
						t.Error(err)
						return
					}
				}
			})
		}
		for seed := range uint64(150) {
			commitBlock(t, db, seed, keys, 20)
		}
		done.Store(true)
		readers.Wait()
	}
}

func query(db *DB, version int64, key []byte) error {
	view, err := db.View(version)
	if err != nil {
		return err
	}
	r := view.Tree("a")
	root, count := r.Hash(), int64(0)
	value, err := r.Get(key)
	if err != nil {
		return err
	}
	proof, err := r.Prove(key)
	if err != nil {
		return err
	}
	if value != nil && !ics23.VerifyMembership(ics23.IavlSpec, root[:], proof, key, value) ||
		value == nil && !ics23.VerifyNonMembership(ics23.IavlSpec, root[:], proof, key) {
		return errors.New("a proof does not verify")
	}
	it := r.Iterator(nil, nil, version%2 == 0)
	for ; it.Valid(); it.Next() {
		count++
	}
	if it.Error() == nil && count != r.Size() {
		return errors.New("an iterator missed or repeated keys")
	}
	return it.Error()
}

// overtakenFile makes every so many reads find the chunk gone, as if a checkpoint had just replaced it.
type overtakenFile struct {
	file
	db    *DB
	reads int
}

func (f *overtakenFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.reads++; f.reads%23 == 0 {
		f.db.forwardings.Add(1)
		return len(b), nil
	}
	return f.file.ReadAt(b, offset)
}

func TestAReadThatACheckpointOvertakesStartsAgain(t *testing.T) {
	t.Parallel()
	const keys = 3000
	db := openInMemory(t, newMemoryFolder(), Options{MemoryBytes: 1})
	require.NoError(t, db.AddTree("a").Build(keys, numberedLeaves))
	m := must(db.Commit())
	db.chunks.file = &overtakenFile{file: db.chunks.file, db: db}

	require.NoError(t, holds(db, m))
	for i := range int64(30) {
		require.NoError(t, query(db, m.Version, numberedKey(i*100)))
	}
	for _, ascending := range []bool{true, false} {
		it := db.Tree("a").Iterator(nil, nil, ascending)
		for i := range int64(keys) {
			if !ascending {
				i = keys - 1 - i
			}
			require.Equal(t, numberedKey(i), it.Key())
			it.Next()
		}
		require.False(t, it.Valid())
		require.NoError(t, it.Close())
	}
}

func TestDiskAndMemoryStayBounded(t *testing.T) {
	t.Parallel()
	const keys = 5000
	dir, options := newMemoryFolder(), Options{MemoryBytes: 2 << 20, CheckpointInterval: 5, KeepRecent: 5}
	db := openInMemory(t, dir, options)
	first := commitBlock(t, db, 0, keys, 3*keys)
	pruned, oneCopy := must(db.View(first.Version)), db.Stats().FileBytes
	for seed := range uint64(200) {
		if commitBlock(t, db, 1+seed, keys, 20).Version%5 == 0 {
			require.NoError(t, db.Checkpoint())
		}
		stats := db.Stats()
		require.Less(t, stats.CacheBytes+stats.UnsavedBytes+stats.HistoryBytes, options.MemoryBytes)
	}
	stats := db.Stats()
	require.Greater(t, stats.WrittenBytes, 15*oneCopy)
	require.Less(t, stats.FileBytes, 4*oneCopy)
	require.Less(t, len(must(dir.list())), 10)

	_, err := db.View(first.Version)
	require.ErrorIs(t, err, ErrNoVersion)
	_, err = rehash(pruned.Tree("a"))
	require.ErrorIs(t, err, ErrNoVersion)
	_, err = db.Changeset(2)
	require.ErrorIs(t, err, ErrNoVersion)
}

func TestChangesetsOutliveTheirCheckpointForATime(t *testing.T) {
	t.Parallel()
	dir, options := newMemoryFolder(), Options{CheckpointInterval: 5, KeepRecent: 2, KeepChangesets: time.Hour}
	db := openInMemory(t, dir, options)
	advance := func() {
		for seed := range uint64(30) {
			if commitBlock(t, db, seed, 100, 5).Version%options.CheckpointInterval == 0 {
				require.NoError(t, db.Checkpoint()) // which waits for the pruning too
			}
		}
	}
	advance()
	require.NoError(t, db.Close())
	db = openInMemory(t, dir, options)
	advance()
	require.Greater(t, db.CheckpointVersions()[0], int64(30))
	require.EqualValues(t, 1, db.ChangesetsAfter())
	require.NotEmpty(t, must(db.Changeset(2)))

	for _, s := range db.log.segments[:3] {
		s.written = s.written.Add(-time.Hour)
	}
	advance()
	require.EqualValues(t, 15, db.ChangesetsAfter(), "those that are too old go")
	db.log.segments[0].bytes = keptLogBytes
	advance()
	require.EqualValues(t, 20, db.ChangesetsAfter(), "and so do those that are too many")
}

func TestForgedChangesetsAreRefusedWithNothingKept(t *testing.T) {
	t.Parallel()
	dir := newMemoryFolder()
	source, db := openInMemory(t, newMemoryFolder(), Options{}), openInMemory(t, dir, Options{})
	first := commitBlock(t, source, 1, 200, 200)
	commitBlock(t, db, 1, 200, 200)
	source.AddTree("c")
	second := commitBlock(t, source, 2, 200, 3)
	source.DeleteTree("c")
	third := commitBlock(t, source, 3, 200, 3)
	honest := must(source.Changeset(2))

	forgeries := [][]byte{must(source.Changeset(3)), append(bytes.Clone(honest), 0)}
	for i := range honest {
		flipped := bytes.Clone(honest)
		flipped[i] ^= 0x41
		forgeries = append(forgeries, honest[:i], flipped)
	}
	dir.beforeChange = func() error { return errors.New("a forgery reached the disk") }
	for i, forgery := range forgeries {
		require.ErrorIs(t, db.Apply(forgery, second.AppHash()), ErrForged, "forgery %d", i)
	}
	require.ErrorIs(t, db.Apply(honest, first.AppHash()), ErrForged)
	require.NoError(t, holds(db, first))
	require.Equal(t, first.Roots, db.Working().Roots)

	dir.beforeChange = nil
	require.NoError(t, db.Apply(honest, second.AppHash()))
	require.NoError(t, db.Apply(must(source.Changeset(3)), third.AppHash()))
	require.Equal(t, commitBlock(t, source, 4, 200, 3), commitBlock(t, db, 4, 200, 3))
	require.NoError(t, db.Close())
	require.NoError(t, holds(openInMemory(t, dir, Options{}), third))
}

// While a node catches up, each checkpoint is of a version that others have long followed.
func TestCheckpointsThatLagBehindTheCommits(t *testing.T) {
	t.Parallel()
	const keys, lag = 1000, 4
	db := openInMemory(t, newMemoryFolder(), Options{CheckpointInterval: 1000})
	commitBlock(t, db, 0, keys, keys)
	for seed := range uint64(40) {
		m := commitBlock(t, db, 1+seed, keys, 10)
		if m.Version > 1+lag {
			db.SetKeepRecent(lag)
			require.NoError(t, db.checkpointAndPrune(must(db.View(m.Version-lag))))
			require.NoError(t, holds(db, m))
		}
	}
	require.LessOrEqual(t, db.Stats().Checkpoints, lag+2)
}
