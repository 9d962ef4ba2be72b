package node

import (
	"os"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"

	"changeover/node/disk"
)

// SyncConfig makes a home's settings and keys outlive a loss of power. The SDK and CometBFT leave
// that to the system, which may take half a minute. It passes over what cannot be synced, such as a read-only mount.
func SyncConfig(home string) {
	dir := filepath.Join(home, cmtconfig.DefaultConfigDir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			_ = disk.Sync(filepath.Join(dir, entry.Name()))
		}
	}
	for _, folder := range []string{dir, home, filepath.Dir(filepath.Clean(home))} {
		_ = disk.Sync(folder)
	}
}

// DropEmptyConfig removes the files that a loss of power has left empty before they were synced, so that
// they are made again. A consensus key is never made again unasked. Call it before the settings are read.
func DropEmptyConfig(home string) {
	for _, name := range []string{"app.toml", "client.toml", cmtconfig.DefaultConfigFileName, cmtconfig.DefaultNodeKeyName} {
		path := filepath.Join(home, cmtconfig.DefaultConfigDir, name)
		if file, err := os.Lstat(path); err == nil && file.Mode().IsRegular() && file.Size() == 0 {
			_ = os.Remove(path) // if it stays, reading it will say what is wrong
		}
	}
}
