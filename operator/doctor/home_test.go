package doctor

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/textfile/textfiletest"
)

func TestAHomeIsReadAsItsNodeReadsIt(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "config"), 0o700))
	app := textfiletest.Ways("[changeover]\narchive = 'false'\n")
	for _, servers := range []string{`"a:1, b:2,"`, `["a:1", "b:2"]`} {
		for way, config := range textfiletest.Ways("[rpc]\nladdr = 'tcp://0.0.0.0:7, unix://rpc'\n[statesync]\nrpc_servers = " + servers + "\n") {
			require.NoError(t, os.WriteFile(filepath.Join(dir, "config", "config.toml"), []byte(config), 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(dir, "config", "app.toml"), []byte(app[way]), 0o600))
			home, err := ReadHome(dir)
			require.NoError(t, err, way)
			require.Equal(t, &Home{rpc: "http://127.0.0.1:7", data: []string{filepath.Join(dir, "data")}, trustServers: []string{"a:1", "b:2"}}, home, way)
		}
	}
}

func TestAServerThatAVariableGivesIsNotAsked(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{
		"config/config.toml": {Data: []byte("[statesync]\nrpc_servers = 'a:1," + admit.ServerOfAVariable + "'")}, "config/app.toml": {},
	}))
	home, err := ReadHome(dir)
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "http://127.0.0.1:26657"}, home.Endpoints())
	require.True(t, home.byVariable)
}

func TestEachOfAHomesDataFoldersIsCountedOnce(t *testing.T) {
	for _, blocks := range []string{"blocks", "data/blocks", "data"} {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, fstest.MapFS{
			"config/config.toml": {Data: []byte("db_dir = '" + blocks + "'")}, "config/app.toml": {},
			"data/state": {Data: make([]byte, 100)}, blocks + "/block": {Data: make([]byte, 10)},
		}))
		home, err := ReadHome(dir)
		require.NoError(t, err)
		var n Node
		require.NoError(t, n.measure(home.data))
		require.EqualValues(t, 110, n.DataBytes, blocks)
	}
}
