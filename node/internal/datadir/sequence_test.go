package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/journal"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// writeBlocks opens the block store, and writes a value of each size.
func writeBlocks(t *testing.T, data *Data, sizes []int) {
	config := cmtconfig.DefaultConfig()
	config.DBPath = data.Path()
	db, err := data.CometDB(&cmtconfig.DBContext{ID: "blockstore", Config: config})
	require.NoError(t, err)
	defer data.closeDatabases()
	for i, size := range sizes {
		batch := db.NewBatch()
		require.NoError(t, batch.Set([]byte{byte(i)}, make([]byte, size)))
		require.NoError(t, batch.Write())
	}
}

func TestABackupThatIsUnpackedOverADatabaseIsDamage(t *testing.T) {
	data, backup := New(t.TempDir(), nil), t.TempDir()
	writeBlocks(t, data, []int{1, 1})
	require.NoError(t, os.CopyFS(backup, os.DirFS(data.Path(Blocks))))
	for range 2 {
		writeBlocks(t, data, []int{1})
	}
	files, err := fs.Glob(os.DirFS(backup), "*")
	require.NoError(t, err)
	for _, name := range files {
		require.NoError(t, os.Rename(filepath.Join(backup, name), data.Path(Blocks, name)))
	}
	findings, err := data.Repair(true)
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.ErrorContains(t, findings[0].Err, "of another time")
}

// Some of these writes turn to a new journal, and some are too large for any.
func TestNoRunOfWritesAndStartsLooksLikeThat(t *testing.T) {
	half, whole := opt.DefaultWriteBuffer/2+1, opt.DefaultWriteBuffer+1
	data := New(t.TempDir(), nil)
	for _, sizes := range [][]int{{1}, {}, {whole}, {1, whole, 1}, {half, half, whole, 1}, {half, half, 1, half, half}, {}, {1}} {
		writeBlocks(t, data, sizes)
		findings, err := data.Repair(true)
		require.NoError(t, err)
		require.Empty(t, findings, "after %v", sizes)
	}
}

func TestJournalsAreInOrderThoughTheLaterHasALongerName(t *testing.T) {
	withWrite := func(number uint64) []byte {
		var file bytes.Buffer
		writer := journal.NewWriter(&file)
		record, err := writer.Next()
		require.NoError(t, err)
		_, err = record.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, number), 1))
		require.NoError(t, errors.Join(err, writer.Close()))
		return file.Bytes()
	}
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "CURRENT"), []byte("MANIFEST-000001\n"), 0o600))
	require.NoError(t, checkSequence(dir, map[string][]byte{"MANIFEST-000001": nil, "999999.log": withWrite(1), "1000000.log": withWrite(2)}))
}
