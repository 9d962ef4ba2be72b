package datadir

import (
	"errors"
	"io"
	"strconv"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// watchedFolder counts what a loss of power would take of each journal.
type watchedFolder struct {
	storage.Storage
	journals []*watchedJournal
}

type watchedJournal struct {
	storage.Writer
	unsynced int
	failure  error
	full     bool
}

func (f *watchedFolder) Create(file storage.FileDesc) (storage.Writer, error) {
	writer, err := f.Storage.Create(file)
	if err != nil || file.Type != storage.TypeJournal {
		return writer, err
	}
	journal := &watchedJournal{Writer: writer}
	f.journals = append(f.journals, journal)
	return journal, nil
}

func (j *watchedJournal) Write(bytes []byte) (int, error) {
	j.unsynced += len(bytes)
	if j.full {
		n, _ := j.Writer.Write(bytes[:len(bytes)/2])
		return n, errors.New("the disk is full")
	}
	return j.Writer.Write(bytes)
}

func (j *watchedJournal) Sync() error {
	if j.failure != nil {
		return j.failure
	}
	j.unsynced = 0
	return j.Writer.Sync()
}

// watchFolders watches whichever was opened last.
func watchFolders(t *testing.T) *watchedFolder {
	folder := new(watchedFolder)
	openFolder = func(path string, readOnly bool) (storage.Storage, error) {
		inner, err := storage.OpenFile(path, readOnly)
		*folder = watchedFolder{Storage: inner}
		return folder, err
	}
	t.Cleanup(func() { openFolder = storage.OpenFile })
	return folder
}

func TestNoWriteIsCalledSyncedIfAnEarlierJournalCouldNotBe(t *testing.T) {
	folder := watchFolders(t)
	opened, err := openAppDB(appdb.GoLevelDBBackend, t.TempDir())
	require.NoError(t, err)
	defer opened.Close()
	db, failure := opened.(keyValues), errors.New("the disk has failed")
	folder.journals[0].failure = failure
	for part := 0; len(folder.journals) < 2; part++ {
		require.NoError(t, db.Set([]byte(strconv.Itoa(part)), make([]byte, 64<<10)))
	}
	require.ErrorIs(t, db.SetSync([]byte("saved"), []byte("yes")), failure)
}

func TestASyncedWriteCoversThoseInAnEarlierJournal(t *testing.T) {
	folder := watchFolders(t)
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	for name, open := range map[string]func() (io.Closer, error){
		"CometBFT's": func() (io.Closer, error) { return openCometDB(&cmtconfig.DBContext{ID: "state", Config: config}) },
		"the SDK's":  func() (io.Closer, error) { return openAppDB(appdb.GoLevelDBBackend, config.DBDir()) },
	} {
		opened, err := open()
		require.NoError(t, err)
		db := opened.(keyValues)
		for part := 0; len(folder.journals) < 2; part++ {
			require.NoError(t, db.Set([]byte(strconv.Itoa(part)), make([]byte, 64<<10)))
		}
		require.NoError(t, db.SetSync([]byte("saved"), []byte("yes")))
		for _, journal := range folder.journals {
			require.Zero(t, journal.unsynced, name)
		}

		require.NoError(t, opened.Close())
		opened, err = open()
		require.NoError(t, err, "the folder is still locked")
		require.NoError(t, opened.Close())
	}
}

func TestHalfAWriteToAFullDiskIsNotDamageAfterACleanStop(t *testing.T) {
	folder, data := watchFolders(t), New(t.TempDir(), nil)
	db, err := data.AppDB(appdb.GoLevelDBBackend)
	require.NoError(t, err)
	require.NoError(t, db.SetSync([]byte("saved"), []byte("yes")))
	folder.journals[0].full = true
	require.Error(t, db.SetSync([]byte("refused"), make([]byte, pageBytes)))
	require.NoError(t, db.Close())

	findings, err := data.Repair(true)
	require.NoError(t, err)
	require.Empty(t, findings)
	db, err = data.AppDB(appdb.GoLevelDBBackend)
	require.NoError(t, err)
	defer db.Close()
	require.Len(t, contents(t, db), 1)
}
