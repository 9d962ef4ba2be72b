package node

import (
	"os"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

// ConfigTemplate is the node's section of app.toml, to follow the SDK's template.
const ConfigTemplate = home.ConfigTemplate

// SyncConfig makes a home's settings and keys outlive a loss of power. Call it after init.
func SyncConfig(home string) { datadir.SyncConfig(home) }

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
