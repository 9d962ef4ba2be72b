package cores

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingIsSummedOverThreadsAndIsNothingWhereUnknown(t *testing.T) {
	dir := t.TempDir()
	for thread, text := range map[string]string{"1": "100 400 7\n", "2": "200 300 9\n", "3": ""} {
		require.NoError(t, os.Mkdir(filepath.Join(dir, thread), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, thread, "schedstat"), []byte(text), 0o600))
	}
	require.InDelta(t, 3, read(dir).waitingSince(times{100, 100}), 0)
	require.Zero(t, read(dir).waitingSince(times{400, 100}), "a thread has ended")
	require.Zero(t, read(filepath.Join(dir, "none")).waitingSince(times{}))
}
