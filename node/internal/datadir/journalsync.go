package datadir

import (
	"errors"
	"sync/atomic"

	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/internal/compat/goleveldb"
	"example.org/changeover/internal/durable"
)

// CometBFT and the SDK write a block's parts, its results and a tree's nodes unsynced, and then sync one last write for all of them.
// But goleveldb syncs only its current journal, and turns to a new one without syncing the last. That stays unsynced until
// it is flushed to a table, which may be put off until the next turn. So here a journal is synced as it is closed.
// Nor does it sync the name of a new journal or table before it relies on that file, or the name of its folder at all.

// openFolder is replaced by the test that watches what is synced.
var openFolder = storage.OpenFile

// openLevelDB returns CometBFT's or the SDK's GoLevelDB.
func openLevelDB[GoLevelDB any](path string, options *opt.Options) (*GoLevelDB, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, err
	}
	folder, err := openFolder(path, false)
	if err != nil {
		return nil, err
	}
	return goleveldb.Open[GoLevelDB](syncingJournals{notingSyncs{folder, path}, path, new(atomic.Pointer[error])}, options)
}

type syncingJournals struct {
	storage.Storage
	dir    string
	failed *atomic.Pointer[error] // why an earlier journal could not be synced
}

func (s syncingJournals) Create(file storage.FileDesc) (storage.Writer, error) {
	writer, err := s.Storage.Create(file)
	if err != nil {
		return nil, err
	}
	if err := durable.Sync(s.dir); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	if file.Type != storage.TypeJournal {
		return writer, nil
	}
	return syncedOnClose{writer, s.failed}, nil
}

type syncedOnClose struct {
	storage.Writer
	failed *atomic.Pointer[error]
}

func (w syncedOnClose) Sync() error {
	if earlier := w.failed.Load(); earlier != nil {
		return *earlier
	}
	return w.Writer.Sync()
}

// Close keeps its error for the next journal's sync, since goleveldb ignores it.
func (w syncedOnClose) Close() error {
	err := errors.Join(w.Sync(), w.Writer.Close())
	if err != nil {
		w.failed.Store(&err)
	}
	return err
}
