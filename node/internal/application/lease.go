package application

import (
	"sync/atomic"

	storetypes "cosmossdk.io/store/types"
	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/x/changeover/types"
)

// A leaseWatch is read after each commit, and before consensus goes on. So a vote never waits for the application, nor rests on an older state.
type leaseWatch struct {
	address crypto.Address
	state   atomic.Pointer[types.LeaseState]
}

// WatchLease returns what the last block left of a consensus key's lease. It is nil if the
// application lacks the module. It may be called once, before any block is executed.
func (a *Observed) WatchLease(address crypto.Address) func() types.LeaseState {
	store := a.storeNamed(types.StoreKey)
	if store == nil {
		return nil
	}
	a.lease = &leaseWatch{address: address}
	a.lease.read(store)
	return func() types.LeaseState { return *a.lease.state.Load() }
}

func (a *Observed) readLease() {
	if a.lease != nil {
		a.lease.read(a.storeNamed(types.StoreKey))
	}
}

func (w *leaseWatch) read(store storetypes.KVStore) {
	w.state.Store(new(types.ReadLeaseState(store.Get, w.address)))
}
