package pool

import (
	"cmp"
	"slices"
	"sync"

	"github.com/holiman/uint256"

	"example.org/changeover/internal/standard/trace"
)

// queue is what the pool holds, by arrival and by account. It has no clock or application, and is under the pool's lock.
//
// It never has a gap: each entry could go into a block after those that came before it. So all that
// is passed on to peers can be made to pay its fee, and whoever holds an entry holds its predecessors.
type queue struct {
	// listing is also held to change byID, arrived or an entry's gone, and is enough to read them. The state is read under the
	// pool's lock and never under this, so gossip does not wait for the disk, and nor do the votes that come with it.
	listing  sync.RWMutex
	byID     map[ID]*entry
	arrived  [classes][]*entry // may still list some that are gone
	arrivals uint64
	held     [classes]amount
	heavy    int    // how many entries are
	gas      uint64 // of the payments
	lanes    map[string]*lane
	owed     debts
	// These number them, so that what each has met can be marked, and need not be looked up.
	proposals, passes uint64
	lastOpaque        *entry
	// beganHeavy is of the last proposal: see [proposal.heavyFirst].
	beganHeavy bool
	// sequence returns an account's in the latest state. A lane's base may be behind that.
	sequence func(account string) uint64
}

type amount struct{ count, bytes int }

// lane is one account's entries, by sequence from base on.
type lane struct {
	entries []*entry
	base    uint64
	bytes   int
	heavy   int    // how many of its entries are
	ranked  uint64 // by which of the queue's proposals, last
	// So many of its entries were taken, by the last of those that took any.
	taken, takenBy uint64
}

func (l *lane) next() uint64 { return l.base + uint64(len(l.entries)) }

// at returns nil if no entry claims the sequence.
func (l *lane) at(sequence uint64) *entry {
	if sequence < l.base || sequence >= l.next() {
		return nil
	}
	return l.entries[sequence-l.base]
}

// take appends to a list some entries that have just been cut from the lane, and lets go of them.
func (l *lane) take(list, cut []*entry) []*entry {
	for _, e := range cut {
		list, l.bytes = append(list, e), l.bytes-len(e.tx)
		l.heavy -= e.heaviness()
	}
	clear(cut)
	return list
}

// advance notes that the chain has used the sequences below base, and appends to a list the entries that claimed them.
func (l *lane) advance(list []*entry, base uint64) []*entry {
	if base <= l.base {
		return list
	}
	used := min(base, l.next()) - l.base
	list = l.take(list, l.entries[:used])
	l.entries, l.base = l.entries[used:], base
	return list
}

func newQueue(sequence func(account string) uint64) *queue {
	return &queue{byID: map[ID]*entry{}, lanes: map[string]*lane{}, owed: debts{}, sequence: sequence}
}

// lane returns an account's lane, or else what it would be, given the account's sequence in the state.
func (q *queue) lane(account string, base uint64) *lane {
	if l := q.lanes[account]; l != nil {
		return l
	}
	return &lane{base: base}
}

// next is the sequence that an account may file, given its sequence in the state.
func (q *queue) next(account string, base uint64) uint64 {
	if l := q.lanes[account]; l != nil {
		return max(base, l.next())
	}
	return base
}

// add files an entry that is the next of each of its signers.
func (q *queue) add(e *entry) {
	q.listing.Lock()
	defer q.listing.Unlock()
	q.arrivals++
	q.byID[e.id], e.arrival, e.pooled = e, q.arrivals, trace.Now()
	q.arrived[e.class] = append(q.arrived[e.class], e)
	q.held[e.class].count++
	q.held[e.class].bytes += len(e.tx)
	q.heavy, q.gas = q.heavy+e.heaviness(), q.gas+e.paymentsGas()
	q.owed.change(e.fees, (*uint256.Int).Add)
	if e.opaque {
		e.after, q.lastOpaque = q.lastOpaque, e
	}
	for _, c := range e.claims {
		l := q.lane(c.account, c.sequence)
		l.entries, l.bytes, q.lanes[c.account] = append(l.entries, e), l.bytes+len(e.tx), l
		e.lane, l.heavy = cmp.Or(e.lane, l), l.heavy+e.heaviness()
	}
}

// isFirst reports whether an entry could be the next of each of its signers in a block.
func (q *queue) isFirst(e *entry) bool {
	return !e.gone && !slices.ContainsFunc(e.claims, func(c claim) bool { return c.sequence != q.lanes[c.account].base })
}

// advance notes that the chain has used the sequences below bases, of the accounts of claims, and removes what claimed them.
func (q *queue) advance(claims []claim, bases []uint64) {
	var spent []*entry
	for i, c := range claims {
		if l := q.lanes[c.account]; l != nil {
			spent = l.advance(spent, bases[i])
		}
	}
	q.remove(spent...)
}

// spend removes an entry that a block has run. An application need not count that against a sequence,
// so the state is read for each signer that has more waiting.
func (q *queue) spend(e *entry) {
	for i, c := range e.claims {
		if l := q.laneOf(e, i); len(l.entries) == 1 {
			l.entries = nil
			delete(q.lanes, c.account)
		}
	}
	q.remove(e)
}

// laneOf returns that of one of a waiting entry's signers.
func (q *queue) laneOf(e *entry, signer int) *lane {
	if signer == 0 {
		return e.lane
	}
	return q.lanes[e.claims[signer].account]
}

// remove takes entries out, and with them all that their signers sent later, which no block could take now.
// Where the chain has used a signer's sequence there is no gap, so what that signer sent later stays.
func (q *queue) remove(entries ...*entry) {
	for i := 0; i < len(entries); i++ {
		e := entries[i]
		if e.gone {
			continue
		}
		for signer, c := range e.claims {
			l := q.laneOf(e, signer)
			if l != nil && l.at(c.sequence) == e {
				entries = l.advance(entries, q.sequence(c.account))
			}
			if l != nil && l.at(c.sequence) == e {
				kept := c.sequence - l.base
				entries, l.entries = l.take(entries, l.entries[kept:]), l.entries[:kept]
			}
		}
		q.listing.Lock()
		e.gone, e.after = true, nil
		delete(q.byID, e.id)
		q.listing.Unlock()
		e.decoded.Store(nil)
		q.held[e.class].count--
		q.held[e.class].bytes -= len(e.tx)
		q.heavy, q.gas = q.heavy-e.heaviness(), q.gas-e.paymentsGas()
		q.owed.change(e.fees, (*uint256.Int).Sub)
	}
}

// hogs reports whether a payment's signer has a long line already, which takes more room than is left, and more than its share of all.
func (q *queue) hogs(e *entry, left, most amount) bool {
	return e.class == payments && slices.ContainsFunc(e.claims, func(c claim) bool {
		l := q.lanes[c.account]
		return l != nil && len(l.entries) > longLine && (len(l.entries) > max(left.count, most.count/busyShare) || l.bytes > max(left.bytes, most.bytes/busyShare))
	})
}

// joinsAJam reports whether an entry is heavy, or behind one that is, while several wait for their turns. One alone is soon gone.
func (q *queue) joinsAJam(e *entry) bool {
	return q.heavy > 1 && (e.heavy || slices.ContainsFunc(e.claims, func(c claim) bool { return q.lane(c.account, 0).heavy > 0 }))
}

// oldest returns up to limit entries of a class, in order of arrival.
func (q *queue) oldest(c class, limit int) (entries []*entry) {
	for _, e := range q.arrived[c] {
		if len(entries) == limit {
			break
		}
		if !e.gone {
			entries = append(entries, e)
		}
	}
	return entries
}

func byArrival(a, b *entry) int { return cmp.Compare(a.arrival, b.arrival) }

// after returns the entries that came after one of the queue's arrivals, in their order.
func (q *queue) after(arrival uint64) (entries []*entry) {
	for _, class := range q.arrived {
		first, _ := slices.BinarySearchFunc(class, arrival+1, func(e *entry, sought uint64) int { return cmp.Compare(e.arrival, sought) })
		entries = append(entries, class[first:]...)
	}
	entries = slices.DeleteFunc(entries, (*entry).isGone)
	slices.SortFunc(entries, byArrival)
	return entries
}

// all returns every entry, in order of arrival.
func (q *queue) all() []*entry { return q.after(0) }

// tidy forgets entries that are gone, and lanes that are empty.
func (q *queue) tidy() {
	q.listing.Lock()
	for c := range q.arrived {
		q.arrived[c] = slices.DeleteFunc(q.arrived[c], (*entry).isGone)
	}
	q.listing.Unlock()
	for account, l := range q.lanes {
		if len(l.entries) == 0 {
			delete(q.lanes, account)
		}
	}
}
