package pool

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"

	"example.org/changeover/internal/recent"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/failures"
)

// includedKept is over a minute of a very busy chain.
const includedKept = 150_000

// Limits bound a pool's memory, and its blocks.
type Limits struct {
	// Txs and Bytes bound the payments that wait. Each other class has a tenth as much again.
	Txs, Bytes int
	TxBytes    int
	// BlockBytes is the size at which a proposal is full, whatever the chain would allow.
	BlockBytes int
	// NoPadding refuses a transaction whose envelope has bytes that the decoder skips. The signature does not cover them, so anyone
	// could make such a copy of another's, which would use up its sequence under another hash, and might run out of gas.
	NoPadding bool
}

// Pool is safe for concurrent use.
type Pool struct {
	ledger *ledger
	limits Limits
	view   atomic.Pointer[view] // nil until there is a committed state

	// Payments are spread over the check slots by account. Every other class has one check slot.
	checkSlots []checkSlot
	clients    chan struct{} // holds a token for each client's payment that is at a check slot, or next
	door       chan struct{} // holds a token for the first of the clients that wait for room
	seed       maphash.Seed
	committed  chan struct{}            // holds a token if a block was committed since it was last read
	included   *recent.Set[ID]          // by recent blocks, which ran them
	seals      *recent.Set[copies.Seal] // of those
	unordered  copies.Admitted
	log        *txLog // nil unless it was opened
	peers      network
	failures   failures.Record
	validators atomic.Int64 // see SetValidators

	mu      sync.Mutex
	queue   *queue
	refused map[ID]bool // of the listed peers' transactions, since the last block
	unmet   [][]byte    // were in blocks, but never here; see catchUp
	// early has a bell for each client whose transaction is ahead of its turn.
	early map[claim][]chan struct{}

	catchingUp sync.Mutex // taken before mu
}

// network is what a pool needs of its reactor.
type network interface {
	// spread is told of each entry that is added, and again of those that blocks pass over.
	spread(entries ...*entry)
	// retry is called after each block.
	retry()
	// backlogged reports whether much that the peers hold has yet to be taken in.
	backlogged() bool
}

type noNetwork struct{}

func (noNetwork) spread(...*entry) {}
func (noNetwork) retry()           {}
func (noNetwork) backlogged() bool { return false }

// checkSlot checks one transaction at a time, each on the effects of those before it since the last block.
type checkSlot struct {
	mu     sync.Mutex
	view   *view
	branch storetypes.CacheMultiStore
}

// New returns a pool that admits nothing until it is told of a committed state.
func New(app *baseapp.BaseApp, cdc codec.Codec, limits Limits) (*Pool, error) {
	ledger, err := newLedger(app, cdc)
	p := &Pool{
		ledger: ledger, limits: limits,
		// One core is left for blocks.
		checkSlots: make([]checkSlot, int(payments)+max(1, runtime.GOMAXPROCS(0)-1)),
		clients:    make(chan struct{}, 2*runtime.GOMAXPROCS(0)),
		door:       make(chan struct{}, 1),
		seed:       maphash.MakeSeed(),
		committed:  make(chan struct{}, 1),
		included:   recent.New[ID](includedKept),
		seals:      recent.New[copies.Seal](includedKept),
		unordered:  copies.NewAdmitted(includedKept),
		peers:      noNetwork{},
		refused:    map[ID]bool{},
		early:      map[claim][]chan struct{}{},
	}
	p.queue = newQueue(func(account string) uint64 { return p.view.Load().sequence(account) })
	return p, err
}

// SetValidators tells the pool the size of the set, since a block keeps room for each member's vote.
func (p *Pool) SetValidators(count int) { p.validators.Store(int64(count)) }

// GuardReads has the pool read each committed version through a wrapper. It must be called before [Pool.Committed].
func (p *Pool) GuardReads(guard func(storetypes.MultiStore) storetypes.MultiStore) {
	p.ledger.guard = guard
}

// Open reports whether the pool has a state to check against.
func (p *Pool) Open() bool { return p.view.Load() != nil }

// Height is that of the last block, or 0.
func (p *Pool) Height() int64 {
	if v := p.view.Load(); v != nil {
		return v.height()
	}
	return 0
}

// Propose returns the transactions for a block of at most maxBytes, which may be of double the usual size.
func (p *Pool) Propose(maxBytes int64, double bool) [][]byte {
	v := p.view.Load()
	if v == nil {
		return nil
	}
	p.catchUp()
	p.mu.Lock()
	defer p.mu.Unlock()
	r := blockLimits{bytes: maxBytes, gas: v.blockLimits().gas, enough: p.limits.BlockBytes, height: v.height()}
	if double {
		r.enough *= 2
	}
	return p.queue.propose(r)
}

// Knows reports whether a transaction waits here, or was in a recent block.
func (p *Pool) Knows(id ID) bool { return p.get(id) != nil || p.included.Has(id) }

// Holds reports whether a transaction waits here.
func (p *Pool) Holds(id ID) bool { return p.get(id) != nil }

// MayHaveRun reports whether the state leaves it open that some block ran a transaction: every sequence
// that it claims has been used.
func (p *Pool) MayHaveRun(tx []byte) bool {
	e, _, err := p.ledger.read(tx)
	if err != nil || e.class == heartbeats {
		return false
	}
	v := p.view.Load()
	return v == nil || !slices.ContainsFunc(e.claims, func(c claim) bool { return v.sequence(c.account) <= c.sequence })
}

func (p *Pool) get(id ID) *entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queue.byID[id]
}

// entries returns all that waits, in order of arrival.
func (p *Pool) entries() []*entry {
	p.mu.Lock()
	entries := p.queue.all()
	p.mu.Unlock()
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.arrival, b.arrival) })
	return entries
}

// Txs returns all that waits.
func (p *Pool) Txs() (txs [][]byte) {
	for _, e := range p.entries() {
		txs = append(txs, e.tx)
	}
	return txs
}

// Size returns how many transactions wait, and their bytes.
func (p *Pool) Size() (count, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, held := range p.queue.held {
		count, bytes = count+held.count, bytes+held.bytes
	}
	return count, bytes
}

// Demand is 1 when a thirtieth of a block waits, which is enough to outweigh what any block costs.
func (p *Pool) Demand() float64 {
	_, bytes := p.Size()
	return 30 * float64(bytes) / float64(p.limits.BlockBytes)
}

// Flush forgets all that waits.
func (p *Pool) Flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.remove(p.queue.all()...)
}
