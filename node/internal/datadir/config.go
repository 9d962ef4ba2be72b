package datadir

import (
	"os"
	"path/filepath"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/durable"
)

// SyncConfig makes a home's settings, keys and note of an upgrade outlive a loss of power. The SDK and CometBFT leave
// that to the system, which may take half a minute. It passes over what cannot be synced, such as a read-only mount.
func SyncConfig(home string) {
	dir := filepath.Join(home, cmtconfig.DefaultConfigDir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			_ = durable.Sync(filepath.Join(dir, entry.Name()))
		}
	}
	data := filepath.Join(home, cmtconfig.DefaultDataDir)
	for _, path := range []string{filepath.Join(data, upgradetypes.UpgradeInfoFilename), data, dir, home, filepath.Dir(filepath.Clean(home))} {
		_ = durable.Sync(path)
	}
}
