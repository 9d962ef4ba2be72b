package pool

import "time"

const (
	// These bound what one peer has sent that is not yet checked. As much again may have failed, and as much be left with the pool.
	listedInboxBytes, strangerInboxBytes = 16 << 20, 2 << 20
	// letterBytes is what an item there costs besides its own bytes.
	letterBytes = 128
)

// inbox is the transactions of one peer that are not in the pool. It has no lock, clock or network.
//
// Nothing here is passed on, or takes any room but its sender's own.
type inbox struct {
	capacity int

	// due are checked before unread. They were set aside, and their time has come.
	due, unread []inboxTx
	bytes       int

	// failed have a second try after the next block, since the peer may be one ahead.
	failed     []inboxTx
	asideBytes int
}

// inboxTx is a transaction in an inbox.
type inboxTx struct {
	id          ID
	tx          []byte
	told        audience
	leftAt      time.Time // with the pool, for the first time; zero if it has not been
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
	return inbox{capacity: capacity}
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

// holdForBlock forgets all that have failed once that is too much. Of an honest peer it is next to nothing.
func (in *inbox) holdForBlock(l inboxTx) {
	if in.asideBytes > in.capacity {
		in.failed, in.asideBytes = nil, 0
	}
	if !l.hasFailed {
		l.hasFailed = true
		in.failed, in.asideBytes = append(in.failed, l), in.asideBytes+l.size()
	}
}

// putBack has a transaction checked before what is unread.
func (in *inbox) putBack(l inboxTx) { in.due, in.bytes = append(in.due, l), in.bytes+l.size() }

// afterBlock gives a second try to what failed.
func (in *inbox) afterBlock() {
	for _, l := range in.failed {
		in.putBack(l)
	}
	in.failed, in.asideBytes = nil, 0
}
