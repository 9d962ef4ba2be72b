package appstore

import (
	"fmt"

	"encoding/json"
	"os"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/extension"
)

// Extensions are the names of an application's snapshot extensions, and of those that cannot tell a false payload.
type Extensions struct{ All, Unchecked []string }

// ExtensionsOf names those that an application has registered.
func ExtensionsOf(app servertypes.Application) Extensions {
	extensions := extension.Of(app.SnapshotManager())
	return Extensions{extensions.Names(), extensions.Unchecked()}
}

// CheckFetchable fails if a peer could alter one of them unnoticed. No signed hash covers an extension, so the node then fetches no state.
func (e Extensions) CheckFetchable(h *home.Home) error {
	const byHand = "copy the databases and the extension's files from a stopped node that you trust, or replay the chain from genesis"
	switch {
	case len(e.Unchecked) > 0:
		return fmt.Errorf("the snapshot extensions %q do not check their payloads against the state, so the node takes no state from a peer. "+
			"The chain must add that check, and a method ChecksPayloads() that returns true; see docs/reference/joining.md. Until then, %s", e.Unchecked, byHand)
	case len(e.All) > 0 && !h.Settings.CheckExtensions:
		return fmt.Errorf("check-extensions is off in app.toml, so the node takes no state from a peer, which could alter the snapshot extensions %q. Turn it on, or %s", e.All, byHand)
	}
	return nil
}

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
