package multistore

import (
	"errors"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/store/types"

	"github.com/cosmos/cosmos-sdk/baseapp"
)

// Beside returns a database that carries the store to Option, and closes it too. The SDK hands an
// application a database and nothing else, and closes nothing else afterwards.
func (s *Store) Beside(db dbm.DB) dbm.DB { return carrier{db, s} }

type carrier struct {
	dbm.DB
	store *Store
}

func (c carrier) Close() error { return errors.Join(c.store.Close(), c.DB.Close()) }

// Option makes an application use the store that db carries. Any other database leaves it on stock IAVL.
// It must be the first of baseapp's options, since others configure the store that they find.
func Option(db dbm.DB) func(*baseapp.BaseApp) {
	return func(app *baseapp.BaseApp) {
		if db, carries := db.(carrier); carries {
			app.SetCMS(db.store)
		}
	}
}

// ignoredSettings are the SDK's for stock IAVL. The trees have their own caches and figures, and a
// snapshot holds on to its own version: see [Store.Snapshot].
type ignoredSettings struct{}

func (ignoredSettings) SetInterBlockCache(types.MultiStorePersistentCache) {}
func (ignoredSettings) SetIAVLCacheSize(int)                               {}
func (ignoredSettings) SetIAVLDisableFastNode(bool)                        {}
func (ignoredSettings) SetIAVLSyncPruning(bool)                            {}
func (ignoredSettings) SetSnapshotInterval(uint64)                         {}
