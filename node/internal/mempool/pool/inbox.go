package pool

import "time"

const (
	// These bound what one peer has sent that is not yet checked. As much again may be set aside.
	listedInboxBytes, strangerInboxBytes = 16 << 20, 2 << 20
	// letterBytes is what an item there costs besides its own bytes.
	letterBytes = 128
	// gapLife is how long a peer's transaction waits for its predecessor, while blocks come.
	gapLife = 10 * time.Second
)

// inbox is the transactions of one peer that are not in the pool. It has no lock, clock or network.
//
// Nothing here is passed on, or takes any room but its sender's own.
type inbox struct {
	capacity int

	// due are checked before unread. They were set aside, and their time has come.
	due, unread []inboxTx
	bytes       int

	// early are ahead of their turn, and failed have a second try after the next block, since the peer may be one ahead.
	early      map[claim]inboxTx
	failed     []inboxTx
	asideBytes int
}

// inboxTx is a transaction in an inbox.
type inboxTx struct {
	id          ID
	tx          []byte
	told        audience
	setAside    time.Time // for the first time
	hasFailed   bool
	isHeartbeat bool
}

func (l inboxTx) size() int { return len(l.tx) + letterBytes }

func newInbox(listed bool) inbox {
	if listed {
		return inboxOf(listedInboxBytes)
	}
	return inboxOf(strangerInboxBytes)
}

func inboxOf(capacity int) inbox {
	return inbox{capacity: capacity, early: map[claim]inboxTx{}}
}

func (in *inbox) isHalfEmpty() bool { return in.bytes < in.capacity/2 }

// add reports whether there was room.
func (in *inbox) add(l inboxTx) bool {
	if in.bytes > in.capacity || isBulky(l.tx) && in.bytes > in.capacity/4*3 {
		return false
	}
	in.unread, in.bytes = append(in.unread, l), in.bytes+l.size()
	return true
}

func (in *inbox) next() (l inboxTx, ok bool) {
	for _, list := range []*[]inboxTx{&in.due, &in.unread} {
		if len(*list) > 0 {
			l, (*list)[0], *list = (*list)[0], inboxTx{}, (*list)[1:]
			in.bytes -= l.size()
			return l, true
		}
	}
	return l, false
}

// makeRoomAside forgets all that is set aside once that is too much. Of an honest peer it is next to nothing.
func (in *inbox) makeRoomAside(l inboxTx) {
	if in.asideBytes > in.capacity {
		clear(in.early)
		in.failed, in.asideBytes = nil, 0
	}
	in.asideBytes += l.size()
}

// holdForTurn sets aside a transaction whose predecessor is missing. That is usually on its way from another peer.
func (in *inbox) holdForTurn(l inboxTx, g gap, now time.Time) {
	if l.setAside.IsZero() {
		l.setAside = now
	}
	in.takeEarly(g.claimed)
	in.makeRoomAside(l)
	in.early[g.claimed] = l
}

func (in *inbox) holdForBlock(l inboxTx) {
	if !l.hasFailed {
		l.hasFailed = true
		in.makeRoomAside(l)
		in.failed = append(in.failed, l)
	}
}

func (in *inbox) takeEarly(c claim) (inboxTx, bool) {
	l, ok := in.early[c]
	if ok {
		delete(in.early, c)
		in.asideBytes -= l.size()
	}
	return l, ok
}

// wake has the transaction that makes a claim checked next, if there is one.
func (in *inbox) wake(c claim) (woken inboxTx, ok bool) {
	if woken, ok = in.takeEarly(c); ok {
		in.due, in.bytes = append(in.due, woken), in.bytes+woken.size()
	}
	return woken, ok
}

// afterBlock gives a second try to what failed, and returns the claims whose predecessors the block may have had.
func (in *inbox) afterBlock(now time.Time) (first []claim) {
	for _, l := range in.failed {
		in.due, in.bytes, in.asideBytes = append(in.due, l), in.bytes+l.size(), in.asideBytes-l.size()
	}
	in.failed = nil
	for c, l := range in.early {
		if now.Sub(l.setAside) > gapLife {
			in.takeEarly(c)
		}
	}
	for c := range in.early {
		if _, follows := in.early[claim{c.account, c.sequence - 1}]; !follows {
			first = append(first, c)
		}
	}
	return first
}
