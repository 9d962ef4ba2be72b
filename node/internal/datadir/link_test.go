package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fixed returns data of which one entry is a link to a database that cannot be renamed, and that has a file of the operator's in it.
func fixed(t *testing.T, entry string) *Data {
	data := New(t.TempDir(), nil)
	require.NoError(t, os.Symlink(filepath.Join(sample(t), Application), data.Path(entry)))
	require.NoError(t, os.WriteFile(data.Path(entry, "notes.log"), []byte("the operator's own"), 0o600))
	access = func(string, uint32) error { return unix.EACCES }
	t.Cleanup(func() { access = unix.Access })
	return data
}

func TestADamagedIndexThatCannotBeSetAsideIsEmptied(t *testing.T) {
	const index = "tx_index.db"
	data := fixed(t, index)
	data.mark(index)
	for _, want := range []int{2, 0} { // the damage, and where it is kept
		findings, err := data.Repair(true)
		require.NoError(t, err)
		require.Len(t, findings, want)
	}
	left, err := os.ReadDir(data.Path(index))
	require.NoError(t, err)
	require.Len(t, left, 2)
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(copied, Application), os.DirFS(data.Path(index, left[0].Name()))))
	read, _ := use(t, copied)
	require.Equal(t, entries, read, "it may be the only copy")
	require.Equal(t, "notes.log", left[1].Name())
}

// LevelDB would skip the record in silence.
func TestTheJournalOfADatabaseThatCannotBeSetAsideIsCheckedToo(t *testing.T) {
	data := fixed(t, Blocks)
	_, err := data.Repair(true)
	require.NoError(t, err)

	journals, _ := filepath.Glob(data.Path(Blocks, "0*.log"))
	journal, err := os.ReadFile(journals[0])
	journal[len(journal)/2] ^= 0xff
	require.NoError(t, errors.Join(err, os.WriteFile(journals[0], journal, 0o600)))
	_, err = data.Repair(true)
	require.ErrorContains(t, err, "is a link")
}
