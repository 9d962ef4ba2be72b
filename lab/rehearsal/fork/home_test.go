package fork

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func homeWith(t *testing.T, files map[string]string) string {
	t.Helper()
	dir, all := t.TempDir(), fstest.MapFS{"config/genesis.json": {Data: []byte(`{"chain_id": "real-4"}`)}}
	for path, content := range files {
		all[path] = &fstest.MapFile{Data: []byte(content)}
	}
	require.NoError(t, os.CopyFS(dir, all))
	return dir
}

func TestACopyHasTheStateAndNoKey(t *testing.T) {
	const key = `{"priv_key": {"value": "secret"}}`
	dir := homeWith(t, map[string]string{
		"data/application.db/1.ldb": key, // anybody can put that in a memo
		"data/blobs/1":              "state", "wasm/wasm/state/code": "state", "data/08-light-client/state/wasm/code": "state",
		"config/app.toml": `changeover.extension-folders = ["data/blobs", "se*"]`,

		"config/priv_validator_key.json": key, "keyring-file/me.info": "key", "mnemonic.txt": "key", "secrets/phrase": "key",
		"wasm/left-here.json": key, "tls/server.pem": "-----BEGIN PRIVATE KEY-----", "data/priv_validator_state.json": "{}",
		"data/blockstore.db/1.ldb": "the node's", "data/archive.db/1.ldb": "the node's", "data-backup-2026/application.db/1.ldb": "old",
	})
	require.NoError(t, os.Symlink(filepath.Join(dir, "config"), filepath.Join(dir, "wasm", "link")))
	require.NoError(t, os.Symlink(filepath.Join(dir, "config"), filepath.Join(dir, "settings")))
	home, err := ReadHome(dir)
	require.NoError(t, err)
	require.Equal(t, "real-4", home.ChainID)

	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, home.Copy(t.Context(), copied))
	var files []string
	require.NoError(t, fs.WalkDir(os.DirFS(copied), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, path)
		}
		return err
	}))
	require.Equal(t, []string{"data/08-light-client/state/wasm/code", "data/application.db/1.ldb", "data/blobs/1", "wasm/wasm/state/code"}, files)
}

func TestTheDataOfARunningNodeIsRefused(t *testing.T) {
	dir := homeWith(t, map[string]string{"data/application.db/1.log": "one block"})
	home, err := ReadHome(dir)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "data/application.db/1.log"), []byte("one block, and another"), 0o600))
	require.ErrorContains(t, home.Copy(t.Context(), filepath.Join(t.TempDir(), "copy")), "stop that node")
}

func TestARunsFolderMayNotBeInTheHomeByAnyPath(t *testing.T) {
	dir, elsewhere := homeWith(t, nil), t.TempDir()
	require.NoError(t, os.Symlink(dir, filepath.Join(elsewhere, "link")))
	require.Error(t, CheckApart(dir, filepath.Join(dir, "new", "out")))
	require.Error(t, CheckApart(dir, filepath.Join(elsewhere, "link", "config", "out")))
	require.NoError(t, CheckApart(dir, filepath.Join(elsewhere, "out")))
}

func TestTheHomeMayNotBeInARunsFolderByAnyPath(t *testing.T) {
	dir, out := homeWith(t, map[string]string{"data/state.db/1.ldb": "the node's"}), t.TempDir()
	require.Error(t, CheckApart(dir, filepath.Dir(dir)))
	require.NoError(t, CheckApart(dir, out))
	require.NoError(t, os.Mkdir(filepath.Join(out, "fork"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(out, "fork"), filepath.Join(dir, stockFolder)))
	require.Error(t, CheckApart(dir, out))
}

func TestACopyReplacesOnlyAnEarlierCopy(t *testing.T) {
	state := map[string]string{"data/application.db/1.ldb": "state"}
	users, place, home := homeWith(t, nil), filepath.Join(t.TempDir(), "fork"), t.TempDir()
	require.ErrorContains(t, Keep(homeWith(t, state), users), "no rehearsal made it")
	require.FileExists(t, filepath.Join(users, "config", "genesis.json"))

	require.NoError(t, Keep(homeWith(t, state), place))
	require.NoError(t, Keep(homeWith(t, state), place))
	require.NoError(t, Clone(place, home))
	require.Error(t, CheckFree(home), "a home that was filled from the copy is no copy")
}

func TestANodesHomeIsNeverRewritten(t *testing.T) {
	require.ErrorContains(t, Rewrite(t.Context(), Order{Dir: homeWith(t, nil)}), "only a copy")
}

// A remote signer that runs beside its node keeps the consensus key in a form of its own, and not as CometBFT's JSON.
func TestACopyHasNoKeyOfARemoteSigner(t *testing.T) {
	dir := homeWith(t, map[string]string{
		"data/application.db/1.ldb":        "state",
		"tmkms/secrets/real-consensus.key": "nWGxne/9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A=",
		"signer/real-4_shard.json":         `{"pubKey": "CiA=", "privateShard": "nWGxne/9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A=", "id": 1}`,
		"scripts/mnemonic.txt":             "abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon about",
	})
	home, err := ReadHome(dir)
	require.NoError(t, err)
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, home.Copy(t.Context(), copied))
	var files []string
	require.NoError(t, fs.WalkDir(os.DirFS(copied), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, path)
		}
		return err
	}))
	require.Equal(t, []string{"data/application.db/1.ldb"}, files)
}
