package memory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLimitsOfAGroupAndOfThoseAboveItAreFound(t *testing.T) {
	root := t.TempDir()
	for name, limit := range map[string]string{
		"system/memory.max": "4000\n", "system/node/memory.max": "max\n", "other/memory.max": "1\n", "memory/memory.limit_in_bytes": "3000\n",
		"system/memory.stat": "anon 1500\nfile 2000\nanon_thp 1000\n", "memory/memory.stat": "rss 10\ntotal_rss 1000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(limit), 0o600))
	}
	require.Equal(t, []int64{4000}, groupLimits(root, "0::/system/node\n"))
	require.Equal(t, []int64{3000}, groupLimits(root, "5:cpu:/other\n4:memory:/a/container\n"))
	require.Equal(t, []int64{2500}, groupRoom(root, "0::/system/node\n"))
	require.Equal(t, []int64{2000}, groupRoom(root, "4:memory:/a/container\n"))
	require.Positive(t, Available())
}
