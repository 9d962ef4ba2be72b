package cosmos

import (
	"cosmossdk.io/log"
	"cosmossdk.io/store/cachemulti"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	"cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
)

// NewRootStore is the SDK's own multistore.
func NewRootStore(db dbm.DB, logger log.Logger) *rootmulti.Store {
	return rootmulti.NewStore(db, logger, metrics.NewNoOpMetrics())
}

// Branch is the SDK's own branch of some stores.
func Branch(stores map[types.StoreKey]types.CacheWrapper) types.CacheMultiStore {
	return cachemulti.NewStore(nil, stores, nil, nil, nil)
}
