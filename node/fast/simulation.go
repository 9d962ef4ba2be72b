package fast

import (
	"sync"

	storetypes "cosmossdk.io/store/types"

	"example.org/changeover/internal/compat/cosmos"
)

// Simulation readies the application to simulate a transaction, which is to follow at once. done is called after that.
//
// A simulation needs no key and no fee, and may take seconds. So it runs on the last committed version, and a block
// waits only until BaseApp has given it a branch of that.
func (a *sharedApp) Simulation(tx []byte) (done func()) {
	a.simulations <- struct{}{}
	prime := a.pool.Primer(tx)
	a.beginning.Lock()
	a.working.RLock()
	begun := sync.OnceFunc(func() {
		a.working.RUnlock()
		a.beginning.Unlock()
	})
	store := a.settleCheckState()
	if prime(); store != nil {
		store.tell(begun)
	}
	return func() {
		begun()
		<-a.simulations
	}
}

// settleCheckState moves BaseApp's check state off the stores that blocks are written to. It returns nil if there is no version to move it to.
func (a *sharedApp) settleCheckState() *settledStore {
	state, err := cosmos.CheckState(a.base)
	if err != nil || !a.pool.Open() {
		return nil
	}
	if store, settled := state.Context().MultiStore().(*settledStore); settled {
		store.tell(nil)
		return store
	}
	version, err := a.base.CommitMultiStore().CacheMultiStoreWithVersion(a.base.LastBlockHeight())
	if err != nil {
		return nil
	}
	store := &settledStore{MultiStore: a.pool.Guard(version)}
	state.SetContext(state.Context().WithMultiStore(store))
	return store
}

// settledStore is a branch of a committed version. To branch it again is the last use that a simulation makes of BaseApp's own state.
type settledStore struct {
	storetypes.MultiStore
	mu       sync.Mutex
	branched func() // may be nil
}

func (s *settledStore) tell(branched func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.branched = branched
}

func (s *settledStore) CacheMultiStore() storetypes.CacheMultiStore {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.branched != nil {
		defer s.branched()
	}
	return s.MultiStore.CacheMultiStore()
}
