package tree

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupByHardLinksStaysAsItWas(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	run := func(value string, from int64) {
		db, err := Open(dir, Options{CheckpointInterval: 2})
		require.NoError(t, err)
		if from == 0 {
			db.AddTree("bank")
		} else {
			require.NoError(t, db.Rollback(from)) // which makes an earlier log the last
		}
		for i := range byte(5) {
			require.NoError(t, db.Tree("bank").Set([]byte{i}, []byte(value)))
			_, err = db.Commit()
			require.NoError(t, err)
		}
		require.NoError(t, db.Checkpoint())
		require.NoError(t, db.Close())
	}
	run("before", 0)
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	saved := map[string][]byte{}
	for _, file := range files {
		link := filepath.Join(backup, file.Name())
		require.NoError(t, os.Link(filepath.Join(dir, file.Name()), link))
		saved[link], err = os.ReadFile(link)
		require.NoError(t, err)
	}
	run("after", 3)
	for link, content := range saved {
		now, err := os.ReadFile(link)
		require.NoError(t, err)
		require.Equal(t, content, now, "the backup has changed: %s", link)
	}
}
