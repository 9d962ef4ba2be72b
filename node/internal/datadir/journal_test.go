package datadir

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	cometdb "github.com/cometbft/cometbft-db"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/util"
)

const pageBytes = 4096

// An unfinished write is not damage, whatever it held, and whichever of its pages reached the disk.
func TestATornWriteToTheBlockStoreIsNotDamage(t *testing.T) {
	// Seven bytes that anyone can put in a transaction: an empty chunk of a journal.
	emptyChunk := append(binary.LittleEndian.AppendUint32(nil, util.NewCRC([]byte{1}).Value()), 0, 0, 1)
	cut := func(journal []byte) []byte { return journal[:pageBytes] }
	for name, c := range map[string]struct {
		inBlock []byte
		tear    func([]byte) []byte
	}{
		"cut short":                            {nil, cut},
		"cut short, with a stranger's memo":    {emptyChunk, cut},
		"grown, with its last pages unwritten": {nil, func(journal []byte) []byte { clear(journal[pageBytes:]); return journal }},
		"grown, with one page unwritten":       {nil, func(journal []byte) []byte { clear(journal[pageBytes : 2*pageBytes]); return journal }},
	} {
		t.Run(name, func(t *testing.T) {
			data := New(t.TempDir(), nil)
			db, err := cometdb.NewGoLevelDB("blockstore", data.Path())
			require.NoError(t, err)
			require.NoError(t, db.SetSync([]byte("block 1"), []byte("synced")))
			require.NoError(t, db.Set([]byte("block 2"), slices.Concat([]byte("memo:"), c.inBlock, bytes.Repeat([]byte("x"), 3*pageBytes))))
			require.NoError(t, db.Close())
			journals, _ := filepath.Glob(data.Path(Blocks, "*.log"))
			journal, err := os.ReadFile(journals[0])
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(journals[0], c.tear(journal), 0o600))

			copied := t.TempDir() // LevelDB itself opens it, with all that was synced
			require.NoError(t, os.CopyFS(copied, os.DirFS(data.Path())))
			db, err = cometdb.NewGoLevelDB("blockstore", copied)
			require.NoError(t, err)
			value, err := db.Get([]byte("block 1"))
			require.NoError(t, err)
			require.EqualValues(t, "synced", value)
			require.NoError(t, db.Close())

			findings, err := data.Repair(true)
			require.NoError(t, err)
			require.Empty(t, findings)
		})
	}
}

// Where the bytes alone cannot tell, it is what was synced that counts.
func TestAHoleInAJournalIsDamageOnlyIfItWasSynced(t *testing.T) {
	const writes, syncedWrites = 40, 10 // of a page each
	for name, c := range map[string]struct {
		page    int
		fill    byte
		damaged bool
	}{
		"zeros in what was synced": {page: 3, damaged: true},
		"zeros after it":           {page: 12},
		"old bytes after it":       {page: 12, fill: 0x5a},
	} {
		t.Run(name, func(t *testing.T) {
			running := New(t.TempDir(), nil)
			defer running.Close()
			db, err := running.AppDB(appdb.GoLevelDBBackend)
			require.NoError(t, err)
			for i := range byte(writes) {
				set := db.Set
				if i < syncedWrites {
					set = db.SetSync
				}
				require.NoError(t, set([]byte{i}, bytes.Repeat([]byte("x"), pageBytes)))
			}
			data := New(t.TempDir(), nil)
			defer data.Close()
			require.NoError(t, os.CopyFS(data.Path(), os.DirFS(running.Path())))
			journals, _ := filepath.Glob(data.Path(Application, "*.log"))
			journal, err := os.ReadFile(journals[0])
			require.NoError(t, err)
			copy(journal[c.page*pageBytes:], bytes.Repeat([]byte{c.fill}, pageBytes))
			require.NoError(t, os.WriteFile(journals[0], journal, 0o600))

			findings, err := data.Repair(true)
			require.NoError(t, err)
			if require.Equal(t, c.damaged, len(findings) > 0); !c.damaged {
				db, err = data.AppDB(appdb.GoLevelDBBackend)
				require.NoError(t, err)
				require.Len(t, contents(t, db), c.page-1, "it must have every write before the hole, and none after")
			}
		})
	}
}
