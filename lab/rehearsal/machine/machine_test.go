package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeasesDoNotOverlap(t *testing.T) {
	const count = blockSize + 1
	a, err := LeasePorts("127.0.0.1", count)
	require.NoError(t, err)
	defer a.Release()
	b, err := LeasePorts("127.0.0.1", count)
	require.NoError(t, err)
	defer b.Release()
	require.GreaterOrEqual(t, max(a.First-b.First, b.First-a.First), count)
}

func TestTooMuchIsRefused(t *testing.T) {
	_, err := LeasePorts("127.0.0.1", 30_000)
	require.ErrorContains(t, err, "no such run free")
	require.ErrorContains(t, CheckRoom(t.TempDir(), Need{DiskBytes: 1e20}), "too little disk")
	require.NoError(t, CheckRoom(t.TempDir(), Need{DiskBytes: 1, MemoryBytes: 1}))
}
