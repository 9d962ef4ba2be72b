package extension

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeIn(t testing.TB, home, name string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(home, name)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, name), []byte("code"), 0o600))
}

func TestWhatChangedIsSyncedWithItsFolder(t *testing.T) {
	home, elsewhere := t.TempDir(), t.TempDir()
	var synced []string
	var failure error
	files := FilesIn(home, []string{"*wasm*"}, func(path string) error {
		name, _ := filepath.Rel(home, path)
		synced = append(synced, name)
		return failure
	})
	sync := func() []string {
		synced = nil
		_, err := files.Sync()
		require.NoError(t, err)
		return synced
	}
	require.NoError(t, os.Symlink(elsewhere, filepath.Join(home, "wasm")))
	for _, name := range []string{"wasm/state/a", "wasmd.log", "data/b"} {
		writeIn(t, home, name)
	}
	require.ElementsMatch(t, []string{".", "wasm", "wasm/state", "wasm/state/a"}, sync())
	require.Empty(t, sync())

	require.NoError(t, os.Chtimes(filepath.Join(home, "wasm/state/a"), time.Time{}, time.Now().Add(time.Second)))
	require.ElementsMatch(t, []string{"wasm/state", "wasm/state/a"}, sync())

	writeIn(t, home, "wasm/state/c")
	failure = errors.New("the disk has failed")
	_, err := files.Sync()
	require.ErrorIs(t, err, failure)
	failure = nil
	require.Subset(t, sync(), []string{"wasm/state", "wasm/state/c"})
}

// BenchmarkUnchanged is what each block pays on a chain with 5,000 contracts, and a compiled file for each.
func BenchmarkUnchanged(b *testing.B) {
	home := b.TempDir()
	for i := range 10_000 {
		writeIn(b, home, fmt.Sprintf("wasm/%d/%064d", i%2, i))
	}
	files := FilesIn(home, []string{"wasm"}, func(string) error { return nil })
	for b.Loop() {
		_, err := files.Sync()
		require.NoError(b, err)
	}
}
