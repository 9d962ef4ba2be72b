package datadir

import (
	"fmt"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/cosmos"
)

// heightNote is where the stock multistore notes its latest version.
const heightNote = "s/latest"

// FinishRollback takes stock IAVL back to the height of CometBFT's state, if the rollback command was interrupted on its way there.
//
// That command moves CometBFT's state first, then store after store, and notes the height last. The SDK cannot load a store
// that lacks the noted height, even to roll it back again. Peers may be of no help, since a whole chain may be rolling back.
func FinishRollback(db appdb.DB, height int64) (finished bool, _ error) {
	noted := rootmulti.GetLatestVersion(db)
	if height <= 0 || noted <= height {
		return false, nil
	}
	if _, lacking, err := storesAt(db, noted); err != nil || lacking == "" { // a kill just after a commit leaves these heights too
		return false, err
	}
	stores, lacking, err := storesAt(db, height)
	if err != nil {
		return false, err
	} else if lacking != "" {
		return false, Damage{Application, fmt.Errorf("%w: store %s lacks height %d, to which a rollback was to go", errDamaged, lacking, height)}
	}
	for _, info := range stores {
		store := appdb.NewPrefixDB(db, storePrefix(info.Name))
		if err := store.Delete([]byte(indexNote)); err != nil { // so IAVL makes the index again
			return false, err
		}
		for later := noted - height; later > 0; later-- {
			if err := deleteAll(appdb.NewPrefixDB(store, nodesOf(info.CommitId.Version+later))); err != nil {
				return false, err
			}
		}
	}
	note, err := gogotypes.StdInt64Marshal(height)
	if err != nil {
		return false, err
	}
	return true, db.SetSync([]byte(heightNote), note)
}

// storesAt returns the IAVL stores that were committed at a height, or else the name of one that no longer has it.
func storesAt(db appdb.DB, height int64) (stores []storetypes.StoreInfo, lacking string, _ error) {
	committed, err := cosmos.NewRootStore(db, log.NewNopLogger()).GetCommitInfo(height)
	if err != nil {
		return nil, "", err
	}
	for _, info := range committed.StoreInfos {
		if info.CommitId.Version <= 0 { // it is not IAVL
			continue
		}
		if whole, err := hasRoot(appdb.NewPrefixDB(db, storePrefix(info.Name)), info.CommitId.Version); !whole || err != nil {
			return nil, info.Name, err
		}
		stores = append(stores, info)
	}
	return stores, "", nil
}
