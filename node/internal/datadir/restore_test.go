package datadir

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb"
)

// restore does as an operator does.
func restore(t *testing.T, data *Data, entries ...string) {
	for _, entry := range entries {
		require.NoError(t, errors.Join(os.RemoveAll(data.Path(entry)), os.Mkdir(data.Path(entry), 0o700)))
		require.NoError(t, os.WriteFile(data.Path(entry, "checkpoint-1"), []byte("backup"), 0o600))
	}
}

func repair(t *testing.T, data *Data) {
	_, err := data.Repair(false)
	require.NoError(t, err)
}

func TestARestoredBackupIsUsedWhateverTheNodeWasDoing(t *testing.T) {
	all := append([]string{Chunked, "tx_index.db"}, core...)
	damage := func(t *testing.T, d *Data) { require.NoError(t, errors.Join(d.Damaged(), d.Clear())) }
	for name, c := range map[string]struct {
		interrupted func(*testing.T, *Data)
		former      []string
	}{
		"waiting for a peer": {damage, []string{setAside, Blocks}},
		"fetching": {func(t *testing.T, d *Data) {
			damage(t, d)
			fill(t, d, "unfinished")
		}, []string{setAside, Blocks}},
		"catching up with a fetched state": {func(t *testing.T, d *Data) {
			damage(t, d)
			fill(t, d, "fetched")
			require.NoError(t, d.MarkReplaced())
		}, []string{setAside, Application}},
		"importing for data that it gave up": {func(t *testing.T, d *Data) { require.NoError(t, d.GiveUp(7)) }, []string{setAside, Results}},
		"skipping":                           {func(t *testing.T, d *Data) { require.NoError(t, errors.Join(d.BeginSkip(7), d.MakeSpare(1))) }, []string{spare}},
	} {
		for kind, data := range map[string]*Data{"": New(t.TempDir(), nil), ", with a link": linked(t)} {
			t.Run(name+kind, func(t *testing.T) {
				fill(t, data, "former")
				c.interrupted(t, data)
				restore(t, data, all...)
				repair(t, data)
				skippingFrom, err := data.SkippingFrom()
				require.NoError(t, err)
				require.False(t, data.IsUnusable() || data.StoreIsSuspect() || data.HasSpare() || skippingFrom > 0)
				for _, entry := range all {
					require.Equal(t, "backup", textIn(data, entry), entry)
				}

				damage(t, data)
				require.Equal(t, "backup", textIn(data, setAside, Blocks), "it is no second copy")
				require.NoError(t, data.DropSetAside())
				require.Equal(t, "former", textIn(data, slices.Concat([]string{kept, "1"}, c.former)...))
			})
		}
	}
}

func TestABackupIsUsedThoughWhatWasSetAsideHasGone(t *testing.T) {
	data := New(t.TempDir(), nil)
	fill(t, data, "former")
	require.NoError(t, errors.Join(data.Damaged(), data.Clear(), os.RemoveAll(data.Path(setAside))))
	restore(t, data, core...)
	repair(t, data)
	require.False(t, data.IsUnusable())
	require.Equal(t, "backup", textIn(data, Blocks))
}

func TestAPartOfABackupIsNeitherUsedNorDeleted(t *testing.T) {
	for _, entry := range core {
		data := New(t.TempDir(), nil)
		fill(t, data, "former")
		require.NoError(t, data.GiveUp(7))
		for _, folder := range []string{"1", "2"} {
			restore(t, data, entry)
			require.ErrorContains(t, data.Clear(), "while the node ran")
			repair(t, data)
			require.Equal(t, "backup", textIn(data, kept, folder, entry))
			require.EqualValues(t, 7, data.GivenUpAt())
		}
	}
}

// fetching returns the data of a node that has set a first copy of everything aside.
func fetching(t *testing.T) *Data {
	data := New(t.TempDir(), nil)
	fill(t, data, "former", chainEntries...)
	require.NoError(t, errors.Join(data.Damaged(), data.Clear(), data.SetStoreAside()))
	return data
}

func TestAStoreAnIndexOrSnapshotsThatAreRestoredAloneAreKept(t *testing.T) {
	for _, entry := range []string{Chunked, Snapshots, "tx_index.db"} {
		t.Run(entry, func(t *testing.T) {
			data := fetching(t)
			restore(t, data, entry)
			findings, err := data.Repair(false)
			require.NoError(t, err)
			require.Equal(t, "backup", textIn(data, kept, "1", entry))
			require.Len(t, findings, 1)
		})
	}
}

func TestAStoreThatIsRestoredDuringASkipIsKept(t *testing.T) {
	for _, restored := range []bool{false, true} {
		data := New(t.TempDir(), nil)
		fill(t, data, "former")
		require.NoError(t, errors.Join(data.BeginSkip(7), data.MakeSpare(1)))
		if restored {
			restore(t, data, Chunked)
		}
		repair(t, data)
		require.NoError(t, data.RestoreSpare())
		require.Equal(t, "former", textIn(data, Chunked))
		require.Equal(t, restored, textIn(data, kept, "1", Chunked) != "")
	}
}

func TestADatabaseIsDeletedOnlyIfNothingWasCopiedIntoIt(t *testing.T) {
	for _, copied := range []bool{false, true} {
		data := fetching(t)
		reopen := func() {
			db, err := data.AppDB(appdb.GoLevelDBBackend)
			require.NoError(t, err)
			require.NoError(t, db.Close())
		}
		reopen()
		require.NoError(t, errors.Join(data.LabelStore(), data.LabelSnapshot(7), os.Mkdir(data.Path(Snapshots, "7"), 0o700)))
		require.NoError(t, os.WriteFile(data.Path(Chunked, "import"), []byte("unfinished"), 0o600))
		if copied {
			require.NoError(t, os.Chtimes(data.Path(Application, "CURRENT"), time.Time{}, time.Now().Add(-time.Hour)))
		}
		reopen()
		repair(t, data)
		unfinished, err := os.ReadFile(data.Path(Chunked, "import"))
		require.NoError(t, err)
		require.Equal(t, "unfinished", string(unfinished), "the fetch goes on from there")
		require.NoError(t, data.SetStoreAside())
		require.Equal(t, copied, data.Has(kept))
		require.Equal(t, copied, data.Has(kept, "1", Application, "CURRENT"))
	}
}

func TestFilesThatAreCopiedIntoTheNodesChunkedStoreAreKept(t *testing.T) {
	data := fetching(t)
	require.NoError(t, data.LabelStore())
	require.NoError(t, os.WriteFile(data.Path(Chunked, "checkpoint-1"), []byte("backup"), 0o600))
	repair(t, data)
	require.NoError(t, data.SetStoreAside())
	require.Equal(t, "backup", textIn(data, kept, "1", Chunked))
}

// copyInto does as an operator does who unpacks an older backup over a database.
func copyInto(t *testing.T, data *Data, entries ...string) {
	for _, entry := range entries {
		file := data.Path(entry, "checkpoint-1")
		require.NoError(t, errors.Join(os.WriteFile(file, []byte("backup"), 0o600), os.Chtimes(file, time.Time{}, time.Now().Add(-time.Hour))))
	}
}

func TestNoWayOfUnmakingTheStoreLosesWhatWasCopiedIntoIt(t *testing.T) {
	for name, c := range map[string]struct{ before, after func(*Data) error }{
		"before it has started again": {(*Data).Damaged, (*Data).SetStoreAside},
		"while it waits":              {func(d *Data) error { return errors.Join(d.Damaged(), d.Clear()) }, (*Data).KeepDoubtedStore},
		"in a skip":                   {func(d *Data) error { return errors.Join(d.BeginSkip(7), d.MakeSpare(1)) }, (*Data).RestoreSpare},
		"before it takes its data back": {
			func(d *Data) error { return errors.Join(d.MakeSpare(1), d.GiveUp(7)) },
			func(d *Data) error { _, err := d.TakeBack(); return err },
		},
	} {
		for _, copied := range []bool{false, true} {
			for kind, data := range map[string]*Data{"": New(t.TempDir(), nil), ", with a link": linked(t)} {
				t.Run(name+kind, func(t *testing.T) {
					fill(t, data, "former")
					require.NoError(t, c.before(data))
					if copied {
						copyInto(t, data, Chunked)
					}
					repair(t, data)
					require.NoError(t, c.after(data))
					repair(t, data)
					require.NoError(t, errors.Join(data.KeepDoubtedStore(), data.DropSetAside()))
					require.Equal(t, copied, textIn(data, kept, "1", Chunked) == "backup")
					require.Equal(t, copied, data.Has(kept, "1", Chunked))
					require.False(t, data.Has(kept, "2", Chunked), "one copy is enough")
				})
			}
		}
	}
}

func TestABackupThatIsRestoredJustAfterTheDamageWasFoundIsUsed(t *testing.T) {
	data, all := New(t.TempDir(), nil), append([]string{Chunked}, core...)
	fill(t, data, "former")
	require.NoError(t, data.Damaged())
	restore(t, data, all...)
	copyInto(t, data, all...)
	repair(t, data)
	require.False(t, data.IsUnusable() || data.StoreIsSuspect())
	for _, entry := range all {
		require.Equal(t, "backup", textIn(data, entry), entry)
	}
}

// An earlier version made them while it waited, and had no labels.
func TestEmptyDatabasesAreNoBackup(t *testing.T) {
	data := fetching(t)
	require.NoError(t, data.endReplacing())
	for _, entry := range core {
		db, err := leveldb.OpenFile(data.Path(entry), nil)
		require.NoError(t, err)
		require.NoError(t, db.Close())
	}
	repair(t, data)
	require.True(t, data.IsUnusable())
	require.Equal(t, "former", textIn(data, setAside, Blocks))
}
