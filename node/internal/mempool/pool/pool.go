package pool

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"

	"example.org/changeover/internal/recent"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/turns"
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
	// Budget may lower that. It may be nil.
	Budget *budget.Budget
	// NoPadding refuses even a peer's transaction whose envelope has bytes that the decoder skips. The signature does not
	// cover them, so anyone could make such a copy of another's, which would use up its sequence under another hash.
	NoPadding bool
}

// Pool is safe for concurrent use.
type Pool struct {
	ledger *ledger
	limits Limits
	view   atomic.Pointer[view] // nil until there is a committed state

	app      *turns.App // nil if checks run side by side
	rechecks bool       // of all that waits, after each block
	// decodesInTurn is set if the application's decoder may need its lock.
	decodesInTurn bool
	blockDecoder  *blockDecoder // may be nil
	// Payments are spread over the check slots by account. Every other class has one check slot. But see [Pool.TakeTurns].
	checkSlots []checkSlot
	// Only a few of the clients' transactions are worked on at once. Go shares the cores equally among goroutines, and one
	// executes the blocks, so a crowd would leave that next to nothing. Relayers do not wait behind wallets.
	wallets, relayers *turns.Line
	available         chan struct{} // holds a token if consensus has yet to hear that something waits
	foreseen          chan cmttypes.Txs
	executing         chan cmttypes.Txs
	seed              maphash.Seed
	committed         chan struct{}            // holds a token if a block was committed since it was last read
	included          *recent.Set[ID]          // by recent blocks, which ran them
	seals             *recent.Set[copies.Seal] // of those
	refused           sync.Map                 // of the IDs of the listed peers' transactions, since the last block
	refusals          atomic.Int64             // of those
	unordered         copies.Admitted
	peers             network
	holdings          *Holdings    // may be nil
	validators        atomic.Int64 // see SetValidators

	mu    sync.Mutex
	queue *queue
	unmet [][]byte // were in blocks, but never here; see catchUp
	// unspread have been filed, and the peers have yet to be told.
	unspread []*entry
	// early are ahead of their turn, by the claim that is. watched is set while a timer looks for gaps that last.
	early   map[claim][]*candidate
	watched bool
	// served is how many of the check slots' lines are not at rest.
	served int
	// notified is set once consensus has been told, since the last block, that something waits.
	notified bool

	spreading            sync.Mutex // taken before any other
	catchingUp, settling sync.Mutex // taken before mu
	unsettled            *block     // under settling
	unsettledBytes       atomic.Int64
}

// network is what a pool needs of its reactor.
type network interface {
	// spread is told of each entry that is added, and remind of those that blocks pass over.
	spread(*entry)
	remind([]*entry)
	// lack is called when some transaction's predecessor has been missing for a while.
	lack()
	// retry is called after each block.
	retry()
	// backlogged reports whether much that the peers hold has yet to be taken in.
	backlogged() bool
}

type noNetwork struct{}

func (noNetwork) spread(*entry)    {}
func (noNetwork) remind([]*entry)  {}
func (noNetwork) lack()            {}
func (noNetwork) retry()           {}
func (noNetwork) backlogged() bool { return false }

// New returns a pool for an application that [Suits] it. It admits nothing until it is told of a committed state.
func New(app *baseapp.BaseApp, cdc codec.Codec, limits Limits) *Pool {
	p := &Pool{
		ledger: newLedger(app, cdc), limits: limits,
		// Half of the cores are left for blocks.
		checkSlots: make([]checkSlot, int(payments)+max(1, runtime.GOMAXPROCS(0)/2)),
		wallets:    turns.NewLine(max(2, runtime.GOMAXPROCS(0)/2)), relayers: turns.NewLine(2),
		available: make(chan struct{}, 1),
		foreseen:  make(chan cmttypes.Txs, foreseenBatches),
		executing: make(chan cmttypes.Txs, 1),
		seed:      maphash.MakeSeed(),
		committed: make(chan struct{}, 1),
		included:  recent.New[ID](includedKept),
		seals:     recent.New[copies.Seal](includedKept),
		unordered: copies.NewAdmitted(includedKept),
		peers:     noNetwork{},
		early:     map[claim][]*candidate{},
	}
	p.queue = newQueue(func(account string) uint64 { return p.view.Load().sequence(account) })
	return p
}

// SetValidators tells the pool the size of the set, since a block keeps room for each member's vote.
func (p *Pool) SetValidators(count int) { p.validators.Store(int64(count)) }

// Open reports whether the pool has a state to check against.
func (p *Pool) Open() bool { return p.view.Load() != nil }

// Height is that of the last block, or 0.
func (p *Pool) Height() int64 {
	if v := p.view.Load(); v != nil {
		return v.height()
	}
	return 0
}

// Propose returns the transactions for a block of at most maxBytes.
// The caller has the application's lock, if there is one.
func (p *Pool) Propose(maxBytes int64) [][]byte {
	v := p.view.Load()
	if v == nil {
		return nil
	}
	p.catchUp()
	r := blockLimits{bytes: maxBytes, gas: v.limits.gas, enough: p.limits.BlockBytes, height: v.height(), funds: v.spendable}
	if p.limits.Budget != nil {
		r.enough = p.limits.Budget.Bytes(min(r.enough, int(maxBytes)))
	}
	return p.recheckProposal(func() [][]byte {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.queue.propose(r)
	})
}

// TxsAvailable fires once for each height at which something waits, for a consensus that makes no empty blocks.
func (p *Pool) TxsAvailable() <-chan struct{} { return p.available }

// notify is called under the lock.
func (p *Pool) notify() {
	if !p.notified && len(p.queue.byID) > 0 {
		p.notified = true
		wait.Ring(p.available)
	}
}

// Knows reports whether a transaction waits here, or was in a recent block.
func (p *Pool) Knows(id ID) bool { return p.get(id) != nil || p.included.Has(id) }

func (p *Pool) get(id ID) *entry {
	p.queue.listing.RLock()
	defer p.queue.listing.RUnlock()
	return p.queue.byID[id]
}

// entries returns all that waits, in order of arrival.
func (p *Pool) entries() []*entry { return p.entriesAfter(0) }

func (p *Pool) entriesAfter(arrival uint64) []*entry {
	p.queue.listing.RLock()
	defer p.queue.listing.RUnlock()
	return p.queue.after(arrival)
}

// keepWaiting deletes from a list the entries that have gone.
func (p *Pool) keepWaiting(entries []*entry) []*entry {
	p.queue.listing.RLock()
	defer p.queue.listing.RUnlock()
	return slices.DeleteFunc(entries, (*entry).isGone)
}

// Txs returns all that waits.
func (p *Pool) Txs() (txs [][]byte) {
	p.settle()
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
	ran := p.unsettledBytes.Load()
	_, bytes := p.Size()
	return 30 * float64(max(0, int64(bytes)-ran)) / float64(p.limits.BlockBytes)
}

// Flush forgets all that waits.
func (p *Pool) Flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.remove(p.queue.all()...)
}
