package record

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// threeEntries returns the bytes of a file that holds heights 1, 2 and 3.
func threeEntries(t testing.TB) []byte {
	dir := t.TempDir()
	w, err := Create(dir, "load0")
	require.NoError(t, err)
	for height := range int64(3) {
		w.Write(Entry{Chain: "larkspur-1", Saved: &Saved{Tx: HashOf([]byte("tx")), Height: height + 1}})
	}
	require.NoError(t, w.Close())
	paths, err := Files(dir)
	require.NoError(t, err)
	file, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return file
}

func readAll(file []byte) (entries []Entry, err error) {
	for r := NewReader(bytes.NewReader(file)); ; {
		entry, err := r.Next()
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
}

func TestATornFileKeepsItsWholeEntries(t *testing.T) {
	file := threeEntries(t)
	for cut := range len(file) + 1 {
		entries, err := readAll(file[:cut])
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, cut == len(file), len(entries) == 3)
		for i, entry := range entries {
			require.EqualValues(t, i+1, entry.Saved.Height)
			require.False(t, entry.At.IsZero())
		}
	}
}

func TestDamageIsNeverTakenForTheEnd(t *testing.T) {
	file := threeEntries(t)
	for i := range file {
		damaged := bytes.Clone(file)
		damaged[i] ^= 0x10
		_, err := readAll(damaged)
		require.ErrorIs(t, err, ErrDamaged, "byte %d", i)
	}
}

func TestEachStartGetsItsOwnFile(t *testing.T) {
	dir := t.TempDir()
	for _, kind := range []MarkKind{LoadBegan, LoadEnded} {
		w, err := Create(dir, "run")
		require.NoError(t, err)
		w.Write(Entry{Mark: &Mark{Kind: kind}})
		require.NoError(t, w.Close())
	}
	var kinds []MarkKind
	for entry, err := range Entries(dir) {
		require.NoError(t, err)
		kinds = append(kinds, entry.Mark.Kind)
	}
	require.Equal(t, []MarkKind{LoadBegan, LoadEnded}, kinds)
}

func FuzzReader(f *testing.F) {
	f.Add(threeEntries(f))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = readAll(data)
		_, _ = readAll(appendFrame(nil, data))
	})
}
