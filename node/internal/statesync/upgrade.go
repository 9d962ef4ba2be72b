package statesync

import (
	"context"
	"fmt"
	"slices"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
)

// checkReplayable fails if the node has seen an upgrade in the chain's state, since its binary is then not that of the first block.
func checkReplayable(h *home.Home) error {
	known := h.Anchor.Read()
	at := known.Upgraded
	// It may have halted for one on this chain, though an earlier version, or a start that met damage, noted nothing.
	skipped := h.ServerCtx.Viper.GetIntSlice(server.FlagUnsafeSkipUpgrades)
	if halted := appstore.HaltedForUpgrade(h); known.Height > 0 && !slices.Contains(skipped, int(halted)) {
		at = max(at, halted)
	}
	if at > h.Genesis.InitialHeight {
		return fmt.Errorf("the chain had a software upgrade at height %d, so one binary cannot replay it: to do that with each in turn, remove %s", at, h.Anchor.Path())
	}
	return nil
}

// FetchPlan is for an upgrade that is done, of which the state keeps only the name and the height. A supervisor
// may run whatever the plan's info names, so that is taken only with a proof from the state before the upgrade.
func FetchPlan(ctx context.Context, h *home.Home, height int64) (plan upgradetypes.Plan, _ error) {
	trust, err := h.Anchor.RootOfTrust()
	if err != nil {
		return plan, err
	}
	encoded, err := join.ProvenValue(ctx, join.Config{Comet: h.Comet, Genesis: h.Genesis, Trust: trust}, upgradetypes.StoreKey, upgradetypes.PlanKey(), height-1)
	if err == nil {
		err = plan.Unmarshal(encoded)
	}
	return plan, err
}
