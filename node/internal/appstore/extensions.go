package appstore

import (
	"encoding/json"
	"os"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/extension"
)

// CheckExtensions fails if an extension cannot find what the application's latest state names.
func CheckExtensions(h *home.Home, app servertypes.Application) error {
	height := app.CommitMultiStore().LastCommitID().Version
	if !CanCheckExtensions(h, height) {
		return nil
	}
	return extension.Of(app.SnapshotManager()).Check(height)
}

// CanCheckExtensions is false just before an upgrade, since a new binary's extensions may read only the state that it has migrated.
func CanCheckExtensions(h *home.Home, height int64) bool {
	return h.Settings.CheckExtensions && height > 0 && HaltedForUpgrade(h) != height+1
}

// HaltedForUpgrade returns the height in upgrade-info.json, or zero.
func HaltedForUpgrade(h *home.Home) int64 {
	var upgrade struct{ Height int64 }
	if text, err := os.ReadFile(h.Data.Path(upgradetypes.UpgradeInfoFilename)); err == nil {
		_ = json.Unmarshal(text, &upgrade) // x/upgrade refuses it if it is malformed
	}
	return upgrade.Height
}
