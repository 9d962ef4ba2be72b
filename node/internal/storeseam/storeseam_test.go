package storeseam_test

import (
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/storeseam"
)

// This program is like a daemon of 0.3.0 that has not added the import.
func TestADaemonThatDoesNotLinkTheStoreIsToldWhichLineToAdd(t *testing.T) {
	require.ErrorContains(t, storeseam.ErrNotLinked, `_ "example.org/changeover/node/chunkedstore"`)
	require.PanicsWithValue(t, storeseam.ErrNotLinked, func() {
		node.AddCommands(&cobra.Command{}, t.TempDir(), nil, nil, node.Options{ChunkedStore: true})
	})

	dir := filepath.Join(t.TempDir(), "chunked.db")
	_, err := storeseam.Open(dir, home.Settings{Store: home.ChunkedStore}, nil)
	require.ErrorIs(t, err, storeseam.ErrNotLinked)
	require.NoDirExists(t, dir)
}
