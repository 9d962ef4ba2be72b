package replay

import (
	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"

	"example.org/changeover/internal/larkspur"
)

// A runner is an application with no state of its own. It runs any block on the state that it is given.
type runner struct {
	*rootmulti.Store // which is its application's
	app              *larkspur.App
	flat             map[string]*flatStore
	last             storetypes.CommitID
	broken           error // a failed block leaves the application in its midst
}

type outcome struct {
	results *abci.ResponseFinalizeBlock // but for the app hash
	writes  map[string][]entry          // by store, in order
	err     error
}

func newRunner(chainID string, shortcuts bool) (_ *runner, err error) {
	r := &runner{flat: map[string]*flatStore{}}
	r.Store = newStores(func(key storetypes.StoreKey, unused storetypes.CommitKVStore) storetypes.CommitKVStore {
		r.flat[key.Name()] = &flatStore{CommitKVStore: unused, entries: newEntries()}
		return r.flat[key.Name()]
	})
	r.app, err = newLarkspur(chainID, r, shortcuts)
	return r, err
}

func (r *runner) LastCommitID() storetypes.CommitID { return r.last }
func (r *runner) LatestVersion() int64              { return r.last.Version }

// run changes the state.
func (r *runner) run(block *abci.RequestFinalizeBlock, rootBefore []byte, on state) (o outcome) {
	if r.broken != nil {
		return outcome{err: r.broken}
	}
	defer func() { r.broken = o.err }()
	defer recoverAs(&o.err)
	r.last = storetypes.CommitID{Version: block.Height - 1, Hash: rootBefore}
	for name, store := range r.flat {
		store.reset(on[name])
	}
	if o.results, o.err = r.app.FinalizeBlock(block); o.err != nil {
		return o
	}
	_, o.err = r.app.Commit()
	o.writes = map[string][]entry{}
	for name, store := range r.flat {
		o.writes[name] = store.writes
	}
	return o
}

type options map[string]any

func (o options) Get(name string) any { return o[name] }

func newLarkspur(chainID string, stores storetypes.CommitMultiStore, shortcuts bool) (*larkspur.App, error) {
	return larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), options{"changeover.fast.execution": shortcuts},
		baseapp.SetChainID(chainID), func(app *baseapp.BaseApp) { app.SetCMS(stores) })
}

// newStores returns the SDK's multistore, with something in the place of each tree that it loads.
func newStores(replace replacer) *rootmulti.Store {
	stores := rootmulti.NewStore(dbm.NewMemDB(), log.NewNopLogger(), metrics.NewNoOpMetrics())
	stores.SetIAVLSyncPruning(true) // or each tree keeps a goroutine for ever
	stores.SetInterBlockCache(replace)
	return stores
}

// A replacer uses the hook by which the SDK puts a cache before each tree.
type replacer func(storetypes.StoreKey, storetypes.CommitKVStore) storetypes.CommitKVStore

func (r replacer) GetStoreCache(key storetypes.StoreKey, tree storetypes.CommitKVStore) storetypes.CommitKVStore {
	return r(key, tree)
}
func (replacer) Unwrap(storetypes.StoreKey) storetypes.CommitKVStore { return nil }
func (replacer) Reset()                                              {}
