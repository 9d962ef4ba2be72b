package cosmos

import (
	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	dbm "github.com/cosmos/cosmos-db"
)

// NewRootStore is the SDK's own multistore.
func NewRootStore(db dbm.DB, logger log.Logger) *rootmulti.Store {
	return rootmulti.NewStore(db, logger, metrics.NewNoOpMetrics())
}
