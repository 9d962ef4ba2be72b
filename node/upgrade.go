package node

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/tree"
	"example.org/changeover/node/internal/statesync/join"
)

// A supervisor such as cosmovisor changes the binary when x/upgrade writes upgrade-info.json, in the block of an upgrade.
// A node that fetches a later state never executes that block.

// x/upgrade notes each upgrade that is done under a key with this prefix, then its height (8 bytes), and then its name.
var doneUpgrades = []byte{upgradetypes.DoneByte}

// lastUpgrade takes those keys, from the last. It returns the zero plan if there are none.
func lastUpgrade(done interface {
	Valid() bool
	Key() []byte
},
) upgradetypes.Plan {
	const nameAt = 1 + 8
	if !done.Valid() || len(done.Key()) <= nameAt {
		return upgradetypes.Plan{}
	}
	return upgradetypes.Plan{Name: string(done.Key()[nameAt:]), Height: int64(binary.BigEndian.Uint64(done.Key()[1:]))}
}

// checkNoUpgradeSince is for a node that can execute the blocks instead, and so halt for an upgrade as any other does.
func checkNoUpgradeSince(db *tree.DB, height int64) error {
	upgrades := db.Tree(upgradetypes.StoreKey)
	if upgrades == nil {
		return nil
	}
	done := upgrades.Iterator(doneUpgrades, storetypes.PrefixEndBytes(doneUpgrades), false)
	defer done.Close()
	if last := lastUpgrade(done); last.Height > height {
		return fmt.Errorf("the chain had the upgrade %q at height %d", last.Name, last.Height)
	}
	return done.Error()
}

// storeNamed returns nil if there is none. It must not be read while a block is being executed.
func (a *observedApp) storeNamed(name string) storetypes.KVStore {
	stores, ok := a.store.(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if !ok || stores.StoreKeysByName()[name] == nil {
		return nil
	}
	return a.store.GetKVStore(stores.StoreKeysByName()[name])
}

func (a *observedApp) lastUpgrade() upgradetypes.Plan {
	store := a.storeNamed(upgradetypes.StoreKey)
	if store == nil {
		return upgradetypes.Plan{}
	}
	done := storetypes.KVStoreReversePrefixIterator(store, doneUpgrades)
	defer done.Close()
	return lastUpgrade(done)
}

// checkReplayable fails if the node has seen an upgrade in the chain's state, since its binary is then not that of the first block.
func (h *home) checkReplayable() error {
	known := h.anchor.Read()
	at := known.Upgraded
	// It may have halted for one on this chain, though an earlier version, or a start that met damage, noted nothing.
	skipped := h.serverCtx.Viper.GetIntSlice(server.FlagUnsafeSkipUpgrades)
	if halted := h.haltedForUpgrade(); known.Height > 0 && !slices.Contains(skipped, int(halted)) {
		at = max(at, halted)
	}
	if at > h.genesis.InitialHeight {
		return fmt.Errorf("the chain had a software upgrade at height %d, so one binary cannot replay it: to do that with each in turn, remove %s", at, h.anchor.Path())
	}
	return nil
}

// haltedForUpgrade returns the height in upgrade-info.json, or zero.
func (h *home) haltedForUpgrade() int64 {
	var upgrade struct{ Height int64 }
	if text, err := os.ReadFile(h.data.Path(upgradetypes.UpgradeInfoFilename)); err == nil {
		_ = json.Unmarshal(text, &upgrade) // x/upgrade refuses it if it is malformed
	}
	return upgrade.Height
}

// callForUpgrade is for one that could not. It writes the file if a block has failed because the binary is older than the state.
func (a *observedApp) callForUpgrade(ctx context.Context, failure error) {
	if !strings.Contains(failure.Error(), "upgrade handler is missing") { // x/upgrade has no value for this error
		return
	}
	plan := a.lastUpgrade()
	if plan.Height == 0 {
		return
	}
	if whole, err := a.fetchPlan(ctx, plan.Height); err != nil {
		if plan.Info = infoAsPassed(plan, a.passedProposals()); plan.Info == "" {
			a.log.Error("Cannot find out the upgrade's info, so its binary must be installed by hand", "upgrade", plan.Name, "err", err)
		}
	} else if whole.Name == plan.Name {
		plan.Info = whole.Info
	}
	text, err := json.Marshal(plan)
	if err == nil {
		err = durable.WriteFile(a.data.Path(upgradetypes.UpgradeInfoFilename), text)
	}
	if err != nil {
		a.log.Error("Cannot call for the upgrade that the state has had", "err", err)
	}
}

// fetchPlan is for an upgrade that is done, of which the state keeps only the name and the height. A supervisor
// may run whatever the plan's info names, so that is taken only with a proof from the state before the upgrade.
func (h *home) fetchPlan(ctx context.Context, height int64) (plan upgradetypes.Plan, _ error) {
	trust, err := h.anchor.RootOfTrust()
	if err != nil {
		return plan, err
	}
	encoded, err := join.ProvenValue(ctx, join.Config{Comet: h.comet, Genesis: h.genesis, Trust: trust}, upgradetypes.StoreKey, upgradetypes.PlanKey(), height-1)
	if err == nil {
		err = plan.Unmarshal(encoded)
	}
	return plan, err
}
