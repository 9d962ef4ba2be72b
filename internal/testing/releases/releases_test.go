package releases

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachReleaseBuildsItsDaemon(t *testing.T) {
	for _, release := range All {
		t.Run(release.String(), func(t *testing.T) {
			t.Parallel()
			help, err := exec.CommandContext(t.Context(), release.Daemon(t), "version", "--home="+t.TempDir(), "--help").CombinedOutput()
			require.NoError(t, err, "%s", help)
			require.Contains(t, string(help), "larkspurd version")
		})
	}
}

func TestAFileIsMadeOnceAndNeverSeenInPart(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cache", "program")
	require.Error(t, once(file, func(partial string) error {
		return errors.Join(os.WriteFile(partial, []byte("ha"), 0o600), errors.New("killed"))
	}))
	require.NoFileExists(t, file)

	var writes atomic.Int32
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			assert.NoError(t, once(file, func(partial string) error {
				writes.Add(1)
				return os.WriteFile(partial, []byte("whole"), 0o600)
			}))
			content, _ := os.ReadFile(file)
			assert.Equal(t, "whole", string(content))
		})
	}
	callers.Wait()
	require.EqualValues(t, 1, writes.Load())
}
