package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/cosmos/iavl"
	iavldb "github.com/cosmos/iavl/db"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/node/internal/serving"
)

// A shakyDisk fails the read that takes its count to zero. The files are sound.
type shakyDisk struct {
	storage.Storage
	dir   string
	count *atomic.Int64
}

type shakyFile struct {
	storage.Reader
	path  string
	count *atomic.Int64
}

func (d shakyDisk) Open(file storage.FileDesc) (storage.Reader, error) {
	reader, err := d.Storage.Open(file)
	return shakyFile{reader, filepath.Join(d.dir, file.String()), d.count}, err
}

func (f shakyFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.count.Add(-1) == 0 {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.Reader.ReadAt(b, offset)
}

func shakeDisk(t *testing.T) *atomic.Int64 {
	count := new(atomic.Int64)
	t.Cleanup(func() { openFolder = storage.OpenFile })
	openFolder = func(path string, readOnly bool) (storage.Storage, error) {
		folder, err := storage.OpenFile(path, readOnly)
		return shakyDisk{folder, path, count}, err
	}
	return count
}

// failEachRead has a node work on copies of a directory, with the first read failing, then the second, and so on.
func failEachRead(t *testing.T, original string, work, afterwards func(appdb.DB)) {
	count := shakeDisk(t)
	for nth, failed := int64(1), true; failed; nth++ {
		dir, restarted := t.TempDir(), false
		require.NoError(t, os.CopyFS(dir, os.DirFS(original)))
		data := New(dir, func(err error) { t.Errorf("sound data was given up: %v", err) })
		data.OnFailure(func(error) {
			restarted = true
			runtime.Goexit()
		})
		db, err := data.AppDB(appdb.GoLevelDBBackend)
		require.NoError(t, err)
		count.Store(nth)
		var node sync.WaitGroup
		node.Go(func() { work(db) })
		node.Wait()
		failed = count.Swap(0) <= 0
		afterwards(db)
		require.Equal(t, failed, restarted, "read %d", nth)
		require.True(t, failed || nth > 1, "nothing was read")
		data.Close()
	}
}

func TestPruningDeletesNoLiveStateWhicheverReadFails(t *testing.T) {
	const versions = 3
	load := func(db appdb.DB) *iavl.MutableTree {
		tree := iavl.NewMutableTree(iavldb.NewWrapper(db), 0, true, iavl.NewNopLogger())
		_, err := tree.Load()
		assert.NoError(t, err)
		return tree
	}
	dir := t.TempDir()
	db, err := appdb.NewDB(applicationDB, appdb.GoLevelDBBackend, dir)
	require.NoError(t, err)
	tree := load(db)
	for version := range versions {
		for i := 0; i < entries; i += 1 + 70*version {
			_, err := tree.Set(entry(i))
			require.NoError(t, err)
		}
		_, _, err := tree.SaveVersion()
		require.NoError(t, err)
	}
	require.NoError(t, db.Close())

	failEachRead(t, dir, func(db appdb.DB) {
		_ = iavl.NewMutableTree(iavldb.NewWrapper(db), 0, true, iavl.NewNopLogger()).DeleteVersionsTo(versions - 1) // it may fail, and is tried again
	}, func(db appdb.DB) {
		tree := load(db)
		for i := range entries {
			key, value := entry(i)
			got, err := tree.Get(key)
			require.NoError(t, err)
			require.Equal(t, value, got)
		}
	})
}

func TestNoRangeIsCutShortOrStaleWhicheverReadFails(t *testing.T) {
	dir := t.TempDir()
	for _, age := range []string{"old", "new"} {
		db, err := appdb.NewDB(applicationDB, appdb.GoLevelDBBackend, dir)
		require.NoError(t, err)
		for i := range entries {
			key, value := entry(i)
			require.NoError(t, db.Set(key, append([]byte(age), value...)))
		}
		require.NoError(t, db.Close())
	}
	for _, open := range []func(appdb.DB, []byte, []byte) (appdb.Iterator, error){appdb.DB.Iterator, appdb.DB.ReverseIterator} {
		failEachRead(t, dir, func(db appdb.DB) {
			all, _ := open(db, nil, nil)
			read := 0
			for ; all.Valid(); all.Next() {
				assert.Equal(t, "new", string(all.Value()[:3]), string(all.Key()))
				read++
			}
			assert.Equal(t, entries, read)
		}, func(appdb.DB) {})
	}
}

func TestAQueryFailsAtAFailedReadAndOnlyALastingOneIsMended(t *testing.T) {
	count := shakeDisk(t)
	for _, lasting := range []bool{false, true} {
		data := New(sample(t), func(err error) { t.Error(err) })
		data.OnFailure(func(err error) { t.Error(err) })
		db, err := data.AppDB(appdb.GoLevelDBBackend)
		require.NoError(t, err)
		if tables, _ := filepath.Glob(data.Path(Application, "*.ldb")); lasting {
			require.NoError(t, os.Remove(tables[0]))
		} else {
			count.Store(1)
		}
		require.Panics(t, func() {
			serving.As(serving.Request, func() {
				serving.As(serving.Query, func() {
					all, _ := db.Iterator(nil, nil)
					all.Valid()
				})
			})
		})
		require.Equal(t, lasting, len(data.Met()) > 0)
		data.Close()
	}
}

func TestARecordIsNotMissingBecauseOneReadFailed(t *testing.T) {
	count, config := shakeDisk(t), cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	require.NoError(t, os.CopyFS(filepath.Join(config.DBDir(), Results), os.DirFS(filepath.Join(sample(t), Application))))
	data := InHome(config, func(err error) { t.Error(err) })
	defer data.Close()
	db, err := data.CometDB(&cmtconfig.DBContext{ID: "state", Config: config})
	require.NoError(t, err)
	count.Store(1)
	key, value := entry(0)
	got, err := Lenient{db}.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, got)
}

// A bad inode gives EUCLEAN. A link to itself fails as surely.
func TestAFileThatCanNeverBeOpenedIsDamaged(t *testing.T) {
	defer func(was time.Duration) { outageLimit = was }(outageLimit)
	outageLimit = 100 * time.Millisecond
	dir := sample(t)
	tables, _ := filepath.Glob(filepath.Join(dir, Application, "*.ldb"))
	require.NoError(t, os.Remove(tables[0]))
	require.NoError(t, os.Symlink(tables[0], tables[0]))
	_, damaged := use(t, dir)
	require.True(t, damaged)
}

func TestAFileThatCannotBeReadForASecondIsNotDamaged(t *testing.T) {
	data := New(sample(t), func(err error) { t.Errorf("sound data was given up: %v", err) })
	defer data.Close()
	restarted := false
	data.OnFailure(func(error) { restarted = true })
	db, err := data.AppDB(appdb.GoLevelDBBackend)
	require.NoError(t, err)
	tables, _ := filepath.Glob(data.Path(Application, "*.ldb"))
	require.NoError(t, errors.Join(os.Rename(tables[0], data.Path("away")), os.Symlink(tables[0], tables[0])))
	defer time.AfterFunc(time.Second, func() { _ = os.Rename(data.Path("away"), tables[0]) }).Stop()
	key, _ := entry(0)
	_, err = db.Get(key)
	require.Equal(t, err != nil, restarted)
	require.False(t, data.Has(Application, condemned))
}
