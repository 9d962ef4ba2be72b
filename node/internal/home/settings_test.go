package home

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/extension"
)

// Gaia keeps contracts in wasm, and the code of its 08-wasm light clients in data/08-light-client.
func TestTheDefaultFoldersHaveTheCodeOfGaiasLightClients(t *testing.T) {
	const contract, lightClient = "wasm/state/wasm/1.wasm", "data/08-light-client/state/wasm/2.wasm"
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{contract: {}, lightClient: {}}))
	defaults, err := ReadSettings(viper.New())
	require.NoError(t, err)

	synced := map[string]bool{}
	_, err = extension.FilesIn(dir, defaults.ExtensionFolders, func(path string) error { synced[path] = true; return nil }).Sync()
	require.NoError(t, err)
	require.True(t, synced[filepath.Join(dir, contract)])
	require.True(t, synced[filepath.Join(dir, lightClient)], "a light client's code is committed to the state, and not synced to the disk")
}
