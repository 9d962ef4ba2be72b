package custody

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// Largest is twice CometBFT's default limit on a transaction. A peer would hang up on a request for a larger one.
	Largest = 2 << 20
	// firstPatience is how long the first peer has, before others are asked. Each later round has twice as long.
	firstPatience = 500 * time.Millisecond
	// LongestPatience is the most time between two rounds.
	LongestPatience = 4 * time.Second
)

// A Receipt is a configured peer's word that a transaction is on its disk.
type Receipt byte

// The kinds of receipt.
const (
	NoReceipt Receipt = iota
	Plain
	// Lasting is from a validator of the new set.
	Lasting
)

// A Peer is one connection to another node.
type Peer interface{ IsRunning() bool }

// twin is the second node that has an entry, and the search for one.
type twin struct {
	// peer gave the receipt or, if there has been none, asked for this node's. It may be nil.
	peer    Peer
	receipt Receipt
	// sought is what the last so many requests were for.
	sought  Receipt
	asks    int
	askedAt time.Time
}

// client is what a code 0 waits for.
type client struct {
	// after must run first. proven is the receipt that the entry and all of those are known to have had.
	after  []*Entry
	proven Receipt
}

// Ask is for a client that waits for a receipt, for a transaction and those that must run before it. The stage is [Asked],
// or [Owed] if the application has taken it already. It returns nil if there is no room.
func (b *Book) Ask(tx cmttypes.Tx, key cmttypes.TxKey, stage Stage, after []*Entry, now Moment) *Entry {
	e := b.raise(tx, key, stage, wholeShare, now)
	if e == nil {
		return nil
	}
	if e.client == nil && e.twin.receipt == NoReceipt { // a peer's request is no receipt
		e.twin.peer, b.unasked = nil, append(b.unasked, e)
	}
	e.client = &client{after: after}
	return e
}

// HasClient reports whether [Book.Ask] has been told what must run before the entry.
func (e *Entry) HasClient() bool { return e.client != nil }

// A Request is a peer's, for a receipt.
type Request struct {
	From Peer
	// Stage is [Owed] on a configured peer's own word, and otherwise [Held].
	Stage Stage
	// Parting is set if that peer is stopping.
	Parting bool
}

// Take returns nil if there is no room. Otherwise the peer may have its receipt once the entry is [Entry.Durable].
func (b *Book) Take(tx cmttypes.Tx, key cmttypes.TxKey, r Request, now Moment) *Entry {
	share, before := float64(wholeShare), Unchecked
	if r.Stage == Held {
		share = strangersShare
	} else if r.Parting {
		share = partingShare
	}
	if e := b.byKey[key]; e != nil {
		before = e.stage
	}
	e := b.raise(tx, key, r.Stage, share, now)
	switch {
	case e == nil:
	case before < Asked:
		e.twin.peer = r.From
	case before != Held || e.twin.receipt != NoReceipt: // its twin stands, or is being sought
	case r.Stage == Owed:
		e.twin.peer = r.From
	case e.twin.peer != r.From: // one stranger's staying is nothing that another can rely on
		e.twin.peer = nil
	}
	return e
}

// Unasked returns the entries that clients have begun to wait for since the last call.
func (b *Book) Unasked() (entries []*Entry) {
	entries, b.unasked = b.unasked, nil
	return entries
}

// Alone reports whether an entry needs a second node, and has none.
func (e *Entry) Alone() bool {
	return e.needsTwin() && (e.twin.peer == nil || !e.twin.peer.IsRunning())
}

func (e *Entry) needsTwin() bool { return e.stage >= Asked && e.stage < Spent && len(e.Tx) <= Largest }

// Seek returns the receipt to ask for now, if any, and how often that has been asked for before. need is what a code 0 would need.
//
// For what is promised and has lost its twin, any peer comes first. A node that asked for this one's receipt seeks a lasting one itself.
func (e *Entry) Seek(need Receipt, now time.Time) (_ Receipt, before int) {
	t := &e.twin
	switch alone := e.Alone(); {
	case alone && e.stage.Promised():
		need = Plain
	case !alone && (!e.needsTwin() || t.receipt == NoReceipt || t.receipt >= need):
		return NoReceipt, 0
	}
	if t.sought != need {
		t.sought, t.asks = need, 0
	}
	if t.asks > 0 && now.Sub(t.askedAt) <= min(firstPatience<<min(t.asks-1, 8), LongestPatience) {
		return NoReceipt, 0
	}
	t.asks, t.askedAt = t.asks+1, now
	return need, t.asks - 1
}

// Receive takes a receipt, and reports whether that was sought.
func (b *Book) Receive(e *Entry, from Peer, r Receipt) bool {
	if e.twin.asks == 0 || r < e.twin.sought {
		return false
	}
	e.twin = twin{peer: from, receipt: r}
	if e.stage == Asked {
		b.move(e, Owed)
	}
	return true
}

// Waive is for a node that is the whole chain. A block would be on no disk but its own either. A twin is still sought.
func (b *Book) Waive(e *Entry) {
	if e.twin.receipt = max(e.twin.receipt, Plain); e.stage == Asked {
		b.move(e, Owed)
	}
}

// Part is for a node that is stopping. It has every twin sought anew, since each may be stopping too.
func (b *Book) Part() {
	for _, e := range b.byKey {
		e.twin = twin{receipt: e.twin.receipt}
	}
}

// Awaited returns what keeps a client from code 0: the entry, or one that must run before it. It returns nil if nothing does.
func (e *Entry) Awaited(need Receipt) *Entry {
	chain, met := []*Entry{e}, map[*Entry]bool{e: true}
	for i := 0; i < len(chain); i++ {
		link := chain[i]
		if !link.stage.Promised() || !link.Durable() || link.twin.receipt < need {
			return link
		}
		for _, earlier := range link.client.after {
			if !met[earlier] && earlier.stage != Spent && (earlier.client == nil || earlier.client.proven < need) {
				chain, met[earlier] = append(chain, earlier), true
			}
		}
	}
	for _, link := range chain {
		link.client.proven = max(link.client.proven, need)
	}
	return nil
}
