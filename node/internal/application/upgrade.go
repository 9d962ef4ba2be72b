package application

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/storeseam"
	"example.org/changeover/x/changeover/types"
)

// A supervisor such as cosmovisor changes the binary when x/upgrade writes upgrade-info.json, in the block of an upgrade.
// A node that fetches a later state never executes that block.

// x/upgrade notes each upgrade that is done under a key with this prefix, then its height (8 bytes), and then its name.
var doneUpgrades = []byte{upgradetypes.DoneByte}

// doneUpgrade reads such a key. It returns the zero plan for nil.
func doneUpgrade(key []byte) upgradetypes.Plan {
	const nameAt = 1 + 8
	if len(key) <= nameAt {
		return upgradetypes.Plan{}
	}
	return upgradetypes.Plan{Name: string(key[nameAt:]), Height: int64(binary.BigEndian.Uint64(key[1:]))}
}

// CheckNoUpgradeSince is for a node that can execute the blocks instead, and so halt for an upgrade as any other does.
func CheckNoUpgradeSince(chunked storeseam.Store, height int64) error {
	key, err := chunked.LastSavedKey(upgradetypes.StoreKey, doneUpgrades)
	if last := doneUpgrade(key); last.Height > height {
		return fmt.Errorf("the chain had the upgrade %q at height %d", last.Name, last.Height)
	}
	return err
}

// storeNamed returns nil if there is none. It must not be read while a block is being executed.
func (a *Observed) storeNamed(name string) storetypes.KVStore {
	stores, ok := a.Store.(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if !ok || stores.StoreKeysByName()[name] == nil {
		return nil
	}
	return a.Store.GetKVStore(stores.StoreKeysByName()[name])
}

func (a *Observed) lastUpgrade() upgradetypes.Plan {
	store := a.storeNamed(upgradetypes.StoreKey)
	if store == nil {
		return upgradetypes.Plan{}
	}
	done := storetypes.KVStoreReversePrefixIterator(store, doneUpgrades)
	defer done.Close()
	if !done.Valid() {
		return upgradetypes.Plan{}
	}
	return doneUpgrade(done.Key())
}

// noteUpgrade also sees a change of binaries at a halt-height, if that has migrated the module.
func (a *Observed) noteUpgrade() {
	height := a.lastUpgrade().Height
	if store := a.storeNamed(types.StoreKey); store != nil {
		height = max(height, int64(sdk.BigEndianToUint64(store.Get([]byte{types.MigratedAtKey}))))
	}
	a.Upgraded.Store(height)
}

// PlannedUpgrade returns the height of the one that is scheduled, or 0. It is not for while a block is being executed.
func (a *Observed) PlannedUpgrade() int64 {
	var plan upgradetypes.Plan
	if store := a.storeNamed(upgradetypes.StoreKey); store == nil || plan.Unmarshal(store.Get(upgradetypes.PlanKey())) != nil {
		return 0
	}
	return plan.Height
}

// UpgradeCountKey is where x/upgrade keeps a number that rises with each upgrade.
var UpgradeCountKey = []byte{upgradetypes.ProtocolVersionByte}

// UpgradeCount returns that number as it is stored. It is not for while a block is being executed.
func (a *Observed) UpgradeCount() []byte {
	if store := a.storeNamed(upgradetypes.StoreKey); store != nil {
		return store.Get(UpgradeCountKey)
	}
	return nil
}

// callForUpgrade is for a node that has not executed the block of an upgrade. It writes the file if a block has failed because the binary is older than the state.
func (a *Observed) callForUpgrade(ctx context.Context, failure error) (called bool) {
	if !strings.Contains(failure.Error(), "upgrade handler is missing") { // x/upgrade has no value for this error
		return false
	}
	plan := a.lastUpgrade()
	if plan.Height == 0 {
		return false
	}
	if whole, err := a.FetchPlan(ctx, plan.Height); err != nil {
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
	return true
}
