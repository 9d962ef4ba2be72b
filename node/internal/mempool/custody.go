package mempool

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const (
	custodyBytes = 256 << 20
	// lazySync is how soon the log is synced if no answer waits for that.
	lazySync = time.Second
	// While a crowd of clients waits for receipts, syncs and requests are so far apart. Each costs far more than what is in it.
	gatherFor, crowd = 10 * time.Millisecond, 4
)

var errLetGo = errors.New("it is no longer valid")

// custody is the transactions that this node answers for, oldest first, and their copy on disk.
type custody struct {
	file   *txFile // only write uses it
	maxTxs int
	// urgent wakes the writer, and wanting the seeker of receipts.
	urgent, wanting chan struct{}
	// clients is how many are waiting for a receipt.
	clients atomic.Int64

	mu        sync.Mutex
	byKey     map[cmttypes.TxKey]*entry
	order     list.List
	bytes     int
	unwritten []*entry
	unasked   []*entry
}

type entry struct {
	tx  cmttypes.Tx
	key cmttypes.TxKey
	// synced is closed once it is on this node's disk, and safe once it has been on a peer's too. Neither is if it is dropped first.
	synced, safe chan struct{}

	// These are under custody's lock.
	place *list.Element // nil once it is dropped
	// wanted is set if a second node is to have it, and owed if some client may have had code 0 for it.
	wanted, owed bool
	// twin is the connection to that node, or nil.
	twin p2p.Peer
	// receipted is set once any peer has given one, and spent if it was dropped because its sequence has been used.
	receipted, spent bool
	// lasting is set once a peer that stays has given one, and sought if the last request was for that kind.
	lasting, sought bool
	// lasts is closed when lasting is set. It is nil unless a client waits for that.
	lasts   chan struct{}
	asks    int
	askedAt time.Time
	// after is what must run first, if chained, until all of that has lasting receipts. whole is set once all of it is safe.
	after          []*entry
	chained, whole bool
	refusal        error // the application's, at the last offer

	offers // only Front.tend uses these
}

// grounds are why a transaction is taken into custody. With none, it is only kept across a restart.
type grounds struct {
	// wanted is for a client's transaction that awaits a receipt.
	wanted bool
	after  []*entry
	// owed is for one that the application has taken already.
	owed bool
	// twin is the peer that is to get this node's receipt.
	twin p2p.Peer
	// parting is set if that is a configured peer that is stopping.
	stranger, parting bool
}

func openCustody(dir string, maxTxs int) (*custody, error) {
	c := &custody{maxTxs: maxTxs, urgent: make(chan struct{}, 1), wanting: make(chan struct{}, 1), byKey: map[cmttypes.TxKey]*entry{}}
	file, left, err := openTxFile(dir)
	for _, tx := range left { // with no regard to room, which may have been made less
		if key := tx.Key(); c.byKey[key] == nil {
			e := c.insert(tx, key)
			e.wanted, e.owed = true, true
		}
	}
	c.file = file
	return c, err
}

func (c *custody) insert(tx cmttypes.Tx, key cmttypes.TxKey) *entry {
	e := &entry{tx: tx, key: key, synced: make(chan struct{}), safe: make(chan struct{})}
	e.place, c.byKey[key], c.bytes = c.order.PushBack(e), e, c.bytes+len(tx)
	c.unwritten = append(c.unwritten, e)
	return e
}

// add returns nil if there is no room. Strangers have none in the second half, and a parting peer has as much again, which no client can fill.
func (c *custody) add(tx cmttypes.Tx, key cmttypes.TxKey, why grounds) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		if c.fills(4) || !why.parting && c.fills(2) || why.stranger && c.fills(1) {
			return nil
		}
		e = c.insert(tx, key)
	}
	if why.wanted {
		e.after, e.chained, e.owed = why.after, true, e.owed || why.owed
	}
	switch {
	case why.twin != nil && e.wanted: // its twin stands, or is being sought
		e.owed = true
	case why.twin != nil:
		e.wanted, e.owed, e.twin = true, true, why.twin
	case why.wanted && (!e.wanted || !e.receipted && e.twin != nil): // a peer's request is no receipt
		e.wanted, e.twin = true, nil
		c.unasked = append(c.unasked, e)
		wait.Ring(c.wanting)
	}
	if e.wanted && !isClosed(e.synced) {
		wait.Ring(c.urgent)
	}
	return e
}

// fills reports whether the entries take up so many halves of the room.
func (c *custody) fills(halves int) bool {
	return len(c.byKey) >= halves*c.maxTxs/2 || c.bytes >= halves*custodyBytes/2
}

func (c *custody) isCrowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fills(1)
}

func (c *custody) drop(e *entry, spent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.place != nil {
		c.order.Remove(e.place)
		delete(c.byKey, e.key)
		e.place, e.after, e.spent, c.bytes = nil, nil, spent, c.bytes-len(e.tx)
	}
}

// list returns the entries that fit, oldest first. fits is called under the lock.
func (c *custody) list(fits func(*entry) bool) (entries []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place := c.order.Front(); place != nil; place = place.Next() {
		if e := place.Value.(*entry); fits(e) {
			entries = append(entries, e)
		}
	}
	return entries
}

// is applies a test under the lock. It is false if there is no such entry.
func (c *custody) is(key cmttypes.TxKey, test func(*entry) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	return e != nil && test(e)
}

func (c *custody) has(key cmttypes.TxKey) bool { return c.is(key, func(*entry) bool { return true }) }

func (c *custody) owes(key cmttypes.TxKey) bool {
	return c.is(key, func(e *entry) bool { return e.owed && e.refusal == nil })
}

// chained returns an entry whose predecessors are in custody too, or nil.
func (c *custody) chained(key cmttypes.TxKey) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil && e.chained {
		return e
	}
	return nil
}

func (c *custody) hasDropped(e *entry) bool {
	return !c.is(e.key, func(held *entry) bool { return held == e })
}

// refusalOf returns nil if a transaction will be offered to the backend again, and was not refused the last time.
func (c *custody) refusalOf(key cmttypes.TxKey) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil {
		return e.refusal
	}
	return errLetGo
}

func (c *custody) noteOffer(e *entry, refusal error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.refusal = refusal
}

// unsafeAmong returns what to wait for next, of an entry and those before it. If that is nothing, they are all owed from now on.
func (c *custody) unsafeAmong(last *entry, lasting bool) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	chain, met := []*entry{last}, map[*entry]bool{last: true}
	for i := 0; i < len(chain); i++ {
		e := chain[i]
		switch {
		case e != last && e.spent:
		case !isClosed(e.safe):
			return e.safe
		case lasting && !e.lasting:
			if e.lasts == nil {
				e.lasts = make(chan struct{})
			}
			return e.lasts
		}
		for _, earlier := range e.after {
			if !met[earlier] && (lasting || !earlier.whole) {
				chain, met[earlier] = append(chain, earlier), true
			}
		}
	}
	for _, e := range chain {
		if e.owed, e.whole = true, true; lasting {
			e.after = nil
		}
	}
	return nil
}

// noteReceipt reports whether that is news.
func (c *custody) noteReceipt(key cmttypes.TxKey, from p2p.Peer, lasting bool) bool {
	return c.is(key, func(e *entry) bool {
		if e.asks == 0 || e.sought && !lasting {
			return false
		}
		if e.lasting = lasting; lasting && e.lasts != nil {
			close(e.lasts)
			e.lasts = nil
		}
		e.twin, e.asks = from, 0
		e.receipted = true
		e.noteSafety()
		return true
	})
}

// waiveReceipts is for a node that is the whole chain. A block would be on no disk but its own either. A twin is still sought.
func (c *custody) waiveReceipts(entries []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range entries {
		e.receipted = true
		e.noteSafety()
	}
}

func (e *entry) noteSafety() {
	if e.receipted && isClosed(e.synced) && !isClosed(e.safe) {
		close(e.safe)
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// write syncs the log until ctx ends, and once more. All that comes during one sync shares the next.
func (c *custody) write(ctx context.Context, logger log.Logger) {
	defer c.file.close()
	for failing := false; ; {
		last := ctx.Err() != nil
		err := c.sync()
		if err != nil && !failing {
			logger.Error("Cannot write the log of accepted transactions, so broadcasts wait for their blocks", "err", err)
		}
		if failing = err != nil; last {
			return
		}
		c.gather()
		urgent := c.urgent
		if failing {
			urgent = nil
		}
		select {
		case <-urgent:
		case <-time.After(lazySync):
		case <-ctx.Done():
		}
	}
}

// gather holds up no client that sends one transaction at a time to a quiet node.
func (c *custody) gather() {
	if c.clients.Load() >= crowd {
		time.Sleep(gatherFor)
	}
}

func (c *custody) sync() error {
	c.mu.Lock()
	fresh, whole := c.unwritten, c.file.needsRewrite(c.bytes)
	c.unwritten = nil
	c.mu.Unlock()
	write := c.file.append
	if whole {
		fresh, write = c.list(func(*entry) bool { return true }), c.file.rewrite
	}
	txs := make(cmttypes.Txs, len(fresh))
	for i, e := range fresh {
		txs[i] = e.tx
	}
	if err := write(txs); err != nil {
		return err // and the next is a rewrite
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range fresh {
		if !isClosed(e.synced) {
			close(e.synced)
			e.noteSafety()
		}
	}
	return nil
}
