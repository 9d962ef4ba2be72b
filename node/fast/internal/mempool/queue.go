package mempool

import "slices"

// queue is what the pool holds, by arrival and by account. It has no lock, clock or application.
//
// It never has a gap: each entry could go into a block after those that came before it. So all that
// is passed on to peers can be made to pay its fee, and whoever holds an entry holds its predecessors.
type queue struct {
	byID     map[ID]*entry
	arrived  [classes][]*entry // may still list some that are gone
	arrivals uint64
	held     [classes]amount
	lanes    map[string]*lane
}

type amount struct{ count, bytes int }

// lane is one account's entries, by sequence. It has every one from base up to next, and no other.
type lane struct {
	entries    map[uint64]*entry
	base, next uint64
	bytes      int
}

func (l *lane) drop(sequence uint64) {
	l.bytes -= len(l.entries[sequence].tx)
	delete(l.entries, sequence)
}

func newQueue() *queue { return &queue{byID: map[ID]*entry{}, lanes: map[string]*lane{}} }

// lane returns an account's lane, or else what it would be, given the account's sequence in the state.
func (q *queue) lane(account string, base uint64) *lane {
	if l := q.lanes[account]; l != nil {
		return l
	}
	return &lane{base: base, next: base}
}

// add files an entry that is the next of each of its signers.
func (q *queue) add(e *entry) {
	q.arrivals++
	q.byID[e.id], e.arrival = e, q.arrivals
	q.arrived[e.class] = append(q.arrived[e.class], e)
	q.held[e.class].count++
	q.held[e.class].bytes += len(e.tx)
	for _, c := range e.claims {
		l := q.lane(c.account, c.sequence)
		if l.entries == nil {
			l.entries, q.lanes[c.account] = map[uint64]*entry{}, l
		}
		l.entries[c.sequence], l.next, l.bytes = e, c.sequence+1, l.bytes+len(e.tx)
	}
}

// advance notes that the chain has used the sequences below bases, of the accounts of claims, and removes what claimed them.
func (q *queue) advance(claims []claim, bases []uint64) {
	var spent []*entry
	for i, c := range claims {
		l := q.lanes[c.account]
		if l == nil || bases[i] <= l.base {
			continue
		}
		for sequence := l.base; sequence < min(bases[i], l.next); sequence++ {
			spent = append(spent, l.entries[sequence])
			l.drop(sequence)
		}
		l.base, l.next = bases[i], max(l.next, bases[i])
	}
	q.remove(spent...)
}

// remove takes entries out, and with them all that their signers sent later, which no block could take now.
func (q *queue) remove(entries ...*entry) {
	for i := 0; i < len(entries); i++ {
		e := entries[i]
		if e.gone {
			continue
		}
		if e.gone = true; e.left != nil {
			close(e.left)
		}
		delete(q.byID, e.id)
		q.held[e.class].count--
		q.held[e.class].bytes -= len(e.tx)
		for _, c := range e.claims {
			l := q.lanes[c.account]
			for l != nil && l.entries[c.sequence] == e {
				l.next--
				entries = append(entries, l.entries[l.next])
				l.drop(l.next)
			}
		}
	}
}

// hogs reports whether a payment's signer has a long line already, which takes more room than is left.
func (q *queue) hogs(e *entry, left amount) bool {
	return e.class == payments && slices.ContainsFunc(e.claims, func(c claim) bool {
		l := q.lanes[c.account]
		return l != nil && len(l.entries) > longLine && (len(l.entries) > left.count || l.bytes > left.bytes)
	})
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

// all returns every entry, class by class.
func (q *queue) all() (entries []*entry) {
	for c := range classes {
		entries = append(entries, q.oldest(c, -1)...)
	}
	return entries
}

// tidy forgets entries that are gone, and lanes that are empty.
func (q *queue) tidy() {
	for c := range q.arrived {
		q.arrived[c] = slices.DeleteFunc(q.arrived[c], func(e *entry) bool { return e.gone })
	}
	for account, l := range q.lanes {
		if len(l.entries) == 0 {
			delete(q.lanes, account)
		}
	}
}
