package tree

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestABackupByHardLinksStaysAsItWas(t *testing.T) {
	if knownbug.Open(t, "T78", "the backup has changed") {
		return
	}
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "chunks")
	run := func(value string) {
		db, err := Open(dir, Options{})
		require.NoError(t, err)
		tree := db.Tree("bank")
		if tree == nil {
			tree = db.AddTree("bank")
		}
		require.NoError(t, tree.Set([]byte(value), []byte(value)))
		_, err = db.Commit()
		require.NoError(t, err)
		require.NoError(t, db.Checkpoint())
		require.NoError(t, db.Close())
	}
	run("before")
	require.NoError(t, os.Link(filepath.Join(dir, "chunks"), backup))
	saved, err := os.ReadFile(backup)
	require.NoError(t, err)
	run("after")
	now, err := os.ReadFile(backup)
	require.NoError(t, err)
	require.Equal(t, saved, now, "the backup has changed")
}
