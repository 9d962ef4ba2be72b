package courier

import (
	"slices"
	"sync"
	"time"
)

const (
	// keptGas is what packets must leave in an account, for the handoff's header and the provider's proofs.
	keptGas = 4 * reserveGas
	// settlesWithin is how long after it was offered a transaction may still be missing from a balance.
	settlesWithin = time.Minute
)

// funds is how much gas an account can buy, whatever its budgets would allow.
type funds struct {
	mu      sync.Mutex
	read    time.Time // zero until the balance is, or where gas is free
	balance uint64    // in gas
	offers  []offer   // that the balance may not show
}

type offer struct {
	at  time.Time
	gas uint64
}

func (f *funds) setBalance(gas uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.read, f.balance = time.Now(), gas
	f.offers = slices.DeleteFunc(f.offers, func(o offer) bool { return time.Since(o.at) > settlesWithin })
}

func (f *funds) covers(gas, kept uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.coversLocked(gas, kept)
}

// take sets gas aside for a transaction, if that leaves as much as is to be kept.
func (f *funds) take(gas, kept uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	covered := f.coversLocked(gas, kept)
	if covered && !f.read.IsZero() {
		f.offers = append(f.offers, offer{time.Now(), gas})
	}
	return covered
}

func (f *funds) coversLocked(gas, kept uint64) bool {
	for _, o := range f.offers {
		gas += o.gas
	}
	return f.read.IsZero() || gas+kept <= f.balance
}
