package wasmfiles

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkChecksum reads 100 modules of 2 MB, which the system has in memory.
func BenchmarkChecksum(b *testing.B) {
	const count, size = 100, 2 << 20
	var paths []string
	for i := range count {
		paths = append(paths, filepath.Join(b.TempDir(), fmt.Sprint(i)))
		require.NoError(b, os.WriteFile(paths[i], make([]byte, size), 0o600))
	}
	b.SetBytes(count * size)
	for b.Loop() {
		for _, path := range paths {
			_, err := checksum(path)
			require.NoError(b, err)
		}
	}
}
