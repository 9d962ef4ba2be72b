package datadir

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/journal"
)

const entries = 300

func entry(i int) (key, value []byte) {
	value = make([]byte, 100+i)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return fmt.Appendf(nil, "key %04d", i), value
}

// sample returns a data directory whose database has tables, a manifest of several records, and a journal.
func sample(t *testing.T) string {
	dir := t.TempDir()
	for part := range 3 {
		db, err := appdb.NewDB(applicationDB, appdb.GoLevelDBBackend, dir)
		require.NoError(t, err)
		for i := part; i < entries; i += 3 {
			require.NoError(t, db.Set(entry(i)))
		}
		require.NoError(t, db.Close())
	}
	return dir
}

// use starts on a directory as a node does, and reads everything.
func use(t *testing.T, dir string) (read int, damaged bool) {
	data := New(dir, func(error) {
		damaged = true
		runtime.Goexit()
	})
	defer data.Close()
	findings, err := data.Repair(true)
	require.NoError(t, err)
	if len(findings) > 0 {
		return 0, true
	}
	done := make(chan error)
	go func() {
		defer close(done)
		db, err := data.AppDB(appdb.GoLevelDBBackend)
		if err != nil {
			done <- err
			return
		}
		all, _ := db.Iterator(nil, nil)
		for ; all.Valid(); all.Next() {
			key, value := entry(read)
			if got, _ := db.Get(key); !bytes.Equal(all.Key(), key) || !bytes.Equal(all.Value(), value) || !bytes.Equal(got, value) {
				done <- fmt.Errorf("entry %d is wrong", read)
				return
			}
			read++
		}
	}()
	require.NoError(t, <-done)
	return read, damaged
}

func TestNoFlippedByteGivesAWrongAnswer(t *testing.T) {
	original := sample(t)
	files, err := fs.Glob(os.DirFS(original), "application.db/[0-9CM]*")
	require.NoError(t, err)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(filepath.Join(original, file))
			require.NoError(t, err)
			for offset := range content {
				// Headers and footers are where the checks differ, so each of their bytes is tried.
				if offset >= 16 && offset < len(content)-56 && offset%(1+len(content)/16) != 0 {
					continue
				}
				dir := t.TempDir()
				require.NoError(t, os.CopyFS(dir, os.DirFS(original)))
				flipped := bytes.Clone(content)
				flipped[offset] ^= 0xff
				require.NoError(t, os.WriteFile(filepath.Join(dir, file), flipped, 0o600))
				read, damaged := use(t, dir)
				require.True(t, damaged || read == entries, "byte %d: only %d entries, and no alarm", offset, read)
			}
		})
	}
}

func TestTheScrubFindsWhatNothingReads(t *testing.T) {
	dir := sample(t)
	tables, _ := filepath.Glob(filepath.Join(dir, "application.db", "*.ldb"))
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))

	var found error
	data := New(dir, func(err error) { found = err })
	defer data.Close()
	_, err = data.AppDB(appdb.GoLevelDBBackend)
	require.NoError(t, err)
	require.NoError(t, found)
	data.Scrub(t.Context(), func() {})
	require.ErrorContains(t, found, "application.db")
}

func TestCondemnedDataIsKeptAndSignStateUntouched(t *testing.T) {
	dir := sample(t)
	signState := filepath.Join(dir, "priv_validator_state.json")
	require.NoError(t, os.WriteFile(signState, []byte("signed"), 0o600))
	data := New(dir, nil)
	require.NoError(t, data.MarkUnusable())

	for range 2 { // the second time, after a crash half way through fetching a replacement
		_, err := data.Repair(true)
		require.NoError(t, err)
		require.NoDirExists(t, data.Path("application.db"))
		_, err = data.AppDB(appdb.GoLevelDBBackend)
		require.NoError(t, err)
		data.Close()
	}
	read, damaged := use(t, data.Path(setAside))
	require.Equal(t, entries, read)
	require.False(t, damaged)
	require.FileExists(t, signState)
}

func TestTwoNodesCannotShareData(t *testing.T) {
	first := New(t.TempDir(), nil)
	require.NoError(t, first.Lock())
	defer first.Close()
	require.ErrorContains(t, New(first.dir, nil).Lock(), "another node")
}

func sampleJournal(t testing.TB) []byte {
	var file bytes.Buffer
	writer := journal.NewWriter(&file)
	for _, size := range []int{10, 0, journalBlockBytes - 34, 300, 20} { // the third leaves padding
		record, err := writer.Next()
		require.NoError(t, err)
		_, _ = record.Write([]byte(strings.Repeat("x", size)))
	}
	require.NoError(t, writer.Close())
	return file.Bytes()
}

func TestAJournalMayBeCutAnywhereAndFlippedNowhere(t *testing.T) {
	sound := sampleJournal(t)
	for offset := range sound {
		if offset > 100 && offset < journalBlockBytes-100 {
			continue
		}
		require.NoError(t, checkJournal(sound[:offset]), "cut at %d", offset)
		flipped := bytes.Clone(sound)
		flipped[offset] ^= 0x10
		if padding := offset >= journalBlockBytes-3 && offset < journalBlockBytes; !padding {
			require.ErrorIs(t, checkJournal(flipped), errDamaged, "flipped at %d", offset)
		}
	}
	require.NoError(t, checkJournal(append(sound, make([]byte, 100)...)))
}

func FuzzLogs(f *testing.F) {
	f.Add(sampleJournal(f)[:64])
	f.Fuzz(func(t *testing.T, content []byte) {
		_ = checkJournal(content)
		sound, _ := soundRecords(content)
		require.LessOrEqual(t, len(sound), len(content))
	})
}

func TestTheArchiveIsSetAsideOnlyForItsOwnDamage(t *testing.T) {
	data := New(sample(t), func(error) {})
	require.NoError(t, os.Mkdir(data.Path(Archive), 0o700))
	require.NoError(t, data.MarkUnusable())
	_, err := data.Repair(true)
	require.NoError(t, err)
	require.NoDirExists(t, data.Path(applicationDB+".db"))
	require.DirExists(t, data.Path(Archive))

	require.Error(t, (&database{name: "archive", data: data}).check(errDamaged))
	_, err = data.Repair(true)
	require.NoError(t, err)
	require.NoDirExists(t, data.Path(Archive))
}

func TestWhatCanBeMadeAgainIsDroppedAlone(t *testing.T) {
	for name, remedy := range map[string]string{
		"index": RemedyDrop, "tx_index": RemedyDrop, "evidence": RemedyDrop, "archive": RemedyDrop, "blockstore": RemedyRefetch, "state": RemedyRefetch,
	} {
		var damage error
		data := New(sample(t), func(err error) { damage = err })
		require.NoError(t, os.Mkdir(data.Path(name+".db"), 0o700))
		require.Error(t, (&database{name: name, data: data}).check(errDamaged))
		require.Equal(t, remedy, Remedy(damage), name)

		_, err := data.Repair(true)
		require.NoError(t, err)
		require.False(t, data.Has(name+".db"), name)
		require.Equal(t, remedy == RemedyDrop, data.Has(Application), name)
	}
}

func TestMakingRoomSparesHistory(t *testing.T) {
	data := New(sample(t), nil)
	require.NoError(t, os.Mkdir(data.Path(Blocks), 0o700))
	require.NoError(t, data.Clear())
	require.NoError(t, data.DropSetAside(Blocks))
	require.False(t, data.HasSetAside(Application))
	require.NoError(t, data.Shelve("7", []string{Blocks, Results}))
	require.NoError(t, data.DropSetAside())
	require.DirExists(t, data.Path(History, "7", Blocks))
}

// No peer can supply an application's own database, or an operator's copy of an old one.
func TestHealingDeletesOnlyWhatTheNodeFetchesAgain(t *testing.T) {
	data := New(sample(t), nil)
	for _, name := range []string{"offchain.db", "application-before-v2.db"} {
		require.NoError(t, os.Mkdir(data.Path(name), 0o700))
		require.NoError(t, os.WriteFile(data.Path(name, "precious"), []byte("the only copy"), 0o600))
	}
	require.NoError(t, data.MarkUnusable()) // as for damage, for being left behind, and for a first join
	_, err := data.Repair(true)
	require.NoError(t, err)
	require.NoError(t, data.MarkUsable())
	require.NoError(t, data.DropSetAside())
	require.FileExists(t, data.Path("offchain.db", "precious"))
	require.FileExists(t, data.Path("application-before-v2.db", "precious"))
}

func TestASoundDatabaseOfAnotherKindDoesNotCondemnTheNode(t *testing.T) {
	data := New(sample(t), nil)
	db, err := appdb.NewDB("offchain", appdb.PebbleDBBackend, data.Path())
	require.NoError(t, err)
	require.NoError(t, db.SetSync([]byte("key"), []byte("value")))
	require.NoError(t, db.Close())

	findings, err := data.Repair(true)
	require.NoError(t, err)
	require.Empty(t, findings)
}

func TestAShelfIsNeverWrittenOver(t *testing.T) {
	data := New(t.TempDir(), nil)
	for _, want := range []error{nil, ErrShelfTaken} {
		require.NoError(t, os.Mkdir(data.Path(Blocks), 0o700))
		require.NoError(t, data.Clear())
		require.Equal(t, want, data.Shelve("7", []string{Blocks, Results}))
	}
	require.True(t, data.HasSetAside(Blocks))
}

func TestCometBFTsDatabasesStayUnderTheirDBDir(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	config.DBPath = t.TempDir()
	data := InHome(config, nil)
	require.NoError(t, data.Lock())
	defer data.Close()
	require.NoError(t, os.Mkdir(filepath.Join(config.DBPath, Application), 0o700))
	require.ErrorContains(t, data.CheckLayout(), "move all else")
	require.NoError(t, os.Rename(filepath.Join(config.DBPath, Application), filepath.Join(config.RootDir, "data", Application)))
	require.NoError(t, data.CheckLayout())

	require.NoError(t, os.Mkdir(filepath.Join(config.DBPath, Blocks), 0o700))
	require.NoError(t, data.Clear())
	require.NoError(t, data.Shelve("7", []string{Blocks, Application}))
	require.DirExists(t, filepath.Join(config.DBPath, History, "7", Blocks))
	require.DirExists(t, filepath.Join(config.RootDir, "data", History, "7", Application))
	require.NoError(t, data.DropShelf("7"))
	shelves, err := data.Shelves()
	require.NoError(t, err)
	require.Empty(t, shelves)
}

// CheckLayout tells the operator of a home of 0.1.0 to move it.
func TestAShelfThatWasMovedFromDBDirIsFound(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	config.DBPath = t.TempDir()
	moved := filepath.Join(config.RootDir, "data", History, "7", Blocks)
	require.NoError(t, os.MkdirAll(moved, 0o700))
	require.Equal(t, moved, InHome(config, nil).Path(History, "7", Blocks))
}

func TestAnUnmodifiedNodesHomeIsRefusedWithoutItsDBDir(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	config.DBPath = t.TempDir()
	data := InHome(config, nil)
	for _, file := range []string{data.Path(Application, "CURRENT"), config.Consensus.WalFile()} {
		require.NoError(t, data.CheckLayout())
		require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o700))
		require.NoError(t, os.WriteFile(file, []byte("some"), 0o600))
	}
	require.ErrorContains(t, data.CheckLayout(), "mount its disk")
}
