package courier

import (
	"maps"
	"strconv"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	// keptGas is what packets must leave in an account, for the handoff's header and the provider's proofs.
	keptGas = 4 * reserveGas
	// leastPart lets an account that is short of its reserve still buy a header, however many pairs share it.
	leastPart = 2 * headerGas
	// offersKeptFor lets a reading that is older than the last be made up to date too.
	offersKeptFor = 10 * time.Minute
)

// funds is how much gas an account can buy, whatever its budgets would allow.
//
// The last of it is a reserve, with an equal part for each pair of endpoints of a [lastResort]. A part is spent on the word of
// its pair alone, and unlike a budget it is not renewed by time, but by filling the account. So liars cannot reach an honest pair's.
type funds struct {
	pairs uint64
	extra uint64        // what the reserve holds beyond reserveGas
	book  *spendingBook // nil to remember nothing
	name  string        // in the book

	mu      sync.Mutex
	known   bool // not until the balance is read, nor where gas is free
	balance balance
	sure    bool              // that the account held as much: it was proven, or no endpoint gave less
	doubted bool              // whether it holds more: endpoints differ, and none is proven
	offers  map[uint64]offer  // by sequence. An endpoint can hold one back, so it counts until the account is past it.
	drawn   map[string]uint64 // from the reserve, by pair
}

type offer struct {
	at  time.Time
	gas uint64
}

// divideReserve gives each of so many pairs a part, which has a header for each of so many named clients.
func (f *funds) divideReserve(pairs, namedClients int) {
	f.pairs = uint64(pairs)
	f.extra = f.pairs*(reserveGas+uint64(namedClients)*headerGas) - reserveGas
}

func (f *funds) reserve() uint64 { return reserveGas + f.extra }

// keepIn has offers and draws outlast a restart.
func (f *funds) keepIn(book *spendingBook, name string) {
	f.book, f.name, f.offers, f.drawn = book, name, map[uint64]offer{}, book.standing(name+drawnEntry)
	for key, gas := range book.standing(name + offersEntry) {
		if sequence, err := strconv.ParseUint(key, 10, 64); err == nil {
			f.offers[sequence] = offer{gas: gas}
		}
	}
}

const drawnEntry, offersEntry = ": gas drawn from the reserve", ": gas offered, by sequence"

func (f *funds) note() {
	if f.book == nil {
		return
	}
	offers := map[string]uint64{}
	for sequence, o := range f.offers {
		if sequence >= f.balance.sequence {
			offers[strconv.FormatUint(sequence, 10)] = o.gas
		}
	}
	f.book.setStanding(f.name+offersEntry, offers)
	f.book.setStanding(f.name+drawnEntry, f.drawn)
}

// hear takes a reading, unless it may be a liar's and leaves less than one that was sure.
func (f *funds) hear(r reading) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubted = r.disputed; r.disputed && f.sure && less(r.gas, f.offeredFrom(r.sequence)) < f.free() {
		return
	}
	f.known, f.balance, f.sure = true, r.balance, r.sure
	maps.DeleteFunc(f.offers, func(sequence uint64, o offer) bool {
		return sequence < r.sequence && time.Since(o.at) > offersKeptFor
	})
	if f.free() >= f.reserve() {
		clear(f.drawn)
	}
}

// free is the balance, less what has been signed for and is not in it.
func (f *funds) free() uint64 { return less(f.balance.gas, f.offeredFrom(f.balance.sequence)) }

func (f *funds) offeredFrom(first uint64) (gas uint64) {
	for sequence, o := range f.offers {
		if sequence >= first {
			gas += o.gas
		}
	}
	return gas
}

// wanted is what a balance must be for the reserve to be whole.
func (f *funds) wanted(b balance) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.reserve() + f.offeredFrom(b.sequence)
}

// covers reports whether common work may have the gas for one more transaction.
func (f *funds) covers(kept uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.known || dearestTx+f.withheld(kept) <= f.free()
}

// withheld is all that common work leaves, given what it would leave for one pair of endpoints and one client.
func (f *funds) withheld(kept uint64) uint64 { return kept + f.extra }

// take sets gas aside for a transaction, if that leaves as much as is to be kept. Only one that is on the word of a pair
// may draw on the reserve. The caller's next entry in the book puts that on disk.
func (f *funds) take(trial ibcclient.Trial, kept uint64, pair string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	offered := f.offers[trial.Sequence].gas
	gas, surplus := less(trial.GasLimit, offered), less(f.free(), f.reserve())
	switch {
	case !f.known:
		return true
	case pair == "" && gas+f.withheld(kept) > f.free(), pair != "" && gas+kept > surplus+f.partLeft(pair):
		return false
	case pair != "" && gas > surplus:
		if f.drawn == nil {
			f.drawn = map[string]uint64{}
		}
		f.drawn[pair] += gas - surplus
	}
	if f.offers == nil {
		f.offers = map[uint64]offer{}
	}
	f.offers[trial.Sequence] = offer{time.Now(), offered + gas}
	f.note()
	return true
}

// partLeft counts what has been drawn as still in the reserve, so that one pair's draws make no other's part smaller.
// Nor does a low balance that may be a lie.
func (f *funds) partLeft(pair string) uint64 {
	whole := f.free()
	for _, gas := range f.drawn {
		whole += gas
	}
	if f.doubted {
		whole = f.reserve()
	}
	return less(max(min(whole, f.reserve())/max(f.pairs, 1), leastPart), f.drawn[pair])
}

// less is a-b, or zero.
func less(a, b uint64) uint64 { return a - min(a, b) }
