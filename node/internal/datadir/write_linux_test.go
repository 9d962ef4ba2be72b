package datadir

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fillDisk has every write to the open journals in a folder fail, for want of room.
func fillDisk(t *testing.T, dir string) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	dir, err = filepath.EvalSymlinks(dir)
	require.NoError(t, err)
	open, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, file := range open {
		if path, _ := os.Readlink("/proc/self/fd/" + file.Name()); strings.HasPrefix(path, dir) && strings.HasSuffix(path, ".log") {
			descriptor, _ := strconv.Atoi(file.Name())
			require.NoError(t, unix.Dup3(int(full.Fd()), descriptor, unix.O_CLOEXEC))
		}
	}
}

// CometBFT's indexer only logs such an error, and every later write would fail too.
func TestAWriteThatTheDiskRefusesIsNotLeftToTheWriter(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	data := New(config.DBDir(), func(err error) { t.Error(err) })
	defer data.Close()
	var failure error
	data.OnFailure(func(err error) { failure = err })
	db, err := data.CometDB(&cmtconfig.DBContext{ID: "tx_index", Config: config})
	require.NoError(t, err)
	require.Error(t, db.Set(nil, nil))
	require.NoError(t, failure, "that was the writer's own mistake")

	fillDisk(t, config.DBDir())
	batch := db.NewBatch()
	require.NoError(t, batch.Set(entry(0)))
	require.Error(t, batch.WriteSync())
	require.ErrorIs(t, failure, syscall.ENOSPC)
}
