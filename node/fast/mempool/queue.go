package mempool

import (
	"slices"
	"time"
)

// queue is what the pool holds, by arrival and by account. It has no lock, clock or application.
type queue struct {
	byID    map[ID]*entry
	arrived [classes][]*entry // may still list some that are gone
	held    [classes]amount
	lanes   map[string]*lane
	// stranded counts the places in lanes that lie beyond a gap.
	stranded int
}

type amount struct{ count, bytes int }

// lane is one account's entries, by sequence. It has every one from base up to next, and lacks next.
type lane struct {
	entries    map[uint64]*entry
	base, next uint64
	bytes      int
	moved      time.Time // when next last rose
}

func (l *lane) drop(sequence uint64) {
	l.bytes -= len(l.entries[sequence].tx)
	delete(l.entries, sequence)
}

func (l *lane) stranded() int { return len(l.entries) - int(l.next-l.base) }

func newQueue() *queue { return &queue{byID: map[ID]*entry{}, lanes: map[string]*lane{}} }

// lane returns an account's lane, or else what it would be, given the account's sequence in the state.
func (q *queue) lane(account string, base uint64, now time.Time) *lane {
	if q.lanes[account] == nil {
		return &lane{base: base, next: base}
	}
	q.advance(account, base, now)
	return q.lanes[account]
}

// add files an entry whose places are free. bases are its signers' sequences in the state.
func (q *queue) add(e *entry, bases []uint64) {
	q.byID[e.id] = e
	q.arrived[e.class] = append(q.arrived[e.class], e)
	q.held[e.class].count++
	q.held[e.class].bytes += len(e.tx)
	for i, c := range e.claims {
		l := q.lane(c.account, bases[i], e.at)
		if l.entries == nil {
			l.entries, q.lanes[c.account] = map[uint64]*entry{}, l
		}
		q.change(l, func() {
			l.entries[c.sequence], l.bytes = e, l.bytes+len(e.tx)
			l.close(e.at)
		})
	}
}

// close moves next past whatever has come.
func (l *lane) close(now time.Time) {
	for l.entries[l.next] != nil {
		l.next, l.moved = l.next+1, now
	}
}

func (q *queue) change(l *lane, change func()) {
	q.stranded -= l.stranded()
	change()
	q.stranded += l.stranded()
}

// advance notes that the chain has used an account's sequences below base, and drops what claimed them.
func (q *queue) advance(account string, base uint64, now time.Time) {
	l := q.lanes[account]
	if l == nil || base <= l.base {
		return
	}
	var spent []*entry
	q.change(l, func() {
		for _, sequence := range l.below(base) {
			spent = append(spent, l.entries[sequence])
			l.drop(sequence)
		}
		if l.base = base; l.next < base {
			l.next, l.moved = base, now
		}
		l.close(now)
	})
	for _, e := range spent {
		q.remove(e)
	}
}

// below lists the sequences held that are below a limit, at the cost of the fewer of the two.
func (l *lane) below(limit uint64) (sequences []uint64) {
	if limit-l.base > uint64(len(l.entries)) {
		for sequence := range l.entries {
			if sequence < limit {
				sequences = append(sequences, sequence)
			}
		}
		return sequences
	}
	for sequence := l.base; sequence < limit; sequence++ {
		if l.entries[sequence] != nil {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

// remove takes one entry out, and leaves a gap wherever its sequence is not yet used.
func (q *queue) remove(e *entry) {
	if e.gone {
		return
	}
	e.gone = true
	if e.left != nil {
		close(e.left)
	}
	delete(q.byID, e.id)
	q.held[e.class].count--
	q.held[e.class].bytes -= len(e.tx)
	for _, c := range e.claims {
		if l := q.lanes[c.account]; l != nil && l.entries[c.sequence] == e {
			q.change(l, func() {
				l.drop(c.sequence)
				l.next = min(l.next, c.sequence)
			})
		}
	}
}

// evict removes an entry that has become invalid, and all that its signers sent after it, so that
// they are told at once which sequence to go on from.
func (q *queue) evict(e *entry) {
	if e.gone {
		return
	}
	q.remove(e)
	for _, c := range e.claims {
		l := q.lanes[c.account]
		for sequence, later := range l.entries {
			if sequence > c.sequence {
				q.remove(later)
			}
		}
		l.moved = time.Time{}
	}
}

// hogs reports whether a payment's signer has a long line already, which takes more room than is left.
func (q *queue) hogs(e *entry, left amount) bool {
	return e.class == payments && slices.ContainsFunc(e.claims, func(c claim) bool {
		l := q.lanes[c.account]
		return l != nil && len(l.entries) > widestGap && (len(l.entries) > left.count || l.bytes > left.bytes)
	})
}

// isStranded reports whether an entry waits for a transaction that the queue lacks.
func (q *queue) isStranded(e *entry) bool {
	return slices.ContainsFunc(e.claims, func(c claim) bool { return c.sequence > q.lanes[c.account].next })
}

// shed drops stranded payments, oldest first, until only so many are left. An honest gap closes in a moment.
func (q *queue) shed(left int) {
	for _, e := range q.arrived[payments] {
		if q.stranded <= left {
			return
		}
		if !e.gone && q.isStranded(e) {
			q.remove(e)
		}
	}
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

// tidy forgets entries that are gone, and empty lanes that have not moved since a time.
func (q *queue) tidy(idleSince time.Time) {
	for c := range q.arrived {
		q.arrived[c] = slices.DeleteFunc(q.arrived[c], func(e *entry) bool { return e.gone })
	}
	for account, l := range q.lanes {
		if len(l.entries) == 0 && l.moved.Before(idleSince) {
			delete(q.lanes, account)
		}
	}
}
