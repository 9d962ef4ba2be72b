// Package custody is the state machine behind code 0: which transactions a node answers for, when a second node must have them,
// and when they may go. It has no lock, clock, disk or network.
//
// An entry's [Stage] only rises. Once it is promised, it leaves only by [Book.End] or [Book.Replace], or after an hour of refusals.
package custody

import (
	"container/list"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// A Stage is what a node has said of a transaction.
type Stage byte

// The stages.
const (
	// Spilled came from an unmodified peer, and found no room. Nobody has said that it is owed, so only a request raises it.
	Spilled Stage = iota + 1
	// Unchecked is owed by a stranger's word, and the backend has yet to admit it. The node has said nothing.
	Unchecked
	// Kept is a client's, who waits for its block.
	Kept
	// Asked is a client's, who waits for a receipt.
	Asked
	// Held may have had a receipt, at a stranger's request.
	Held
	// Owed may have had code 0, here or at a configured peer.
	Owed
	// Spent has left, since its sequence is used. Dropped has left for any other cause.
	Spent
	Dropped
)

// Promised reports whether anyone may rely on this node's copy.
func (s Stage) Promised() bool { return s == Held || s == Owed }

// lodged stages each have a [lodging].
func (s Stage) lodged() bool { return s == Spilled || s == Unchecked }

// OnDisk is the stage in which a restart finds an entry. Code 0 follows a receipt with no second write, so [Asked] is written as [Owed].
func (s Stage) OnDisk() Stage {
	if s == Asked {
		return Owed
	}
	return s
}

func (s Stage) with(other Stage) Stage {
	if min(s, other) == Asked && max(s, other) == Held {
		return Owed
	}
	return max(s, other)
}

// A Moment is a time by the node's steady clock, and its last block then.
type Moment struct {
	Time   time.Time
	Height int64
}

// An Entry is one transaction. The book never changes its exported fields.
type Entry struct {
	Tx  cmttypes.Tx
	Key cmttypes.TxKey
	// Serial counts the entries from 1.
	Serial uint64
	Since  Moment
	// Notes are for whoever offers it to the backend.
	Notes any

	stage, saved Stage
	place        *list.Element
	sender       any // while it is lodged
	twin         twin
	client       *client // nil unless one of this node's has waited for a receipt
	refusals     refusals
	overdue      bool
	introduced   bool // by a client, before any peer had brought it
}

// Stage is the entry's now.
func (e *Entry) Stage() Stage { return e.stage }

// Durable reports whether a restart would find the entry promised.
func (e *Entry) Durable() bool { return e.saved.Promised() }

// Size is an amount of transactions.
type Size struct{ Txs, Bytes int }

func (s *Size) add(e *Entry, sign int) { s.Txs, s.Bytes = s.Txs+sign, s.Bytes+sign*len(e.Tx) }

// share is the part of some room that a size takes.
func (s Size) share(room Size) float64 {
	return max(float64(s.Txs)/float64(room.Txs), float64(s.Bytes)/float64(room.Bytes))
}

// Strangers have no room in the second half of a book. A configured peer that is stopping has as much again, which no client can fill.
// Each lodging has a half of its own.
const strangersShare, wholeShare, partingShare, lodgingShare = 0.5, 1, 2, 0.5

// A Book is one node's entries.
type Book struct {
	room, checked Size
	// Anyone's load is spilled, and would crowd out the copies of code 0 if those shared its room.
	lodgings         map[Stage]*lodging
	byKey            map[cmttypes.TxKey]*Entry
	order            list.List
	serial           uint64
	unsaved, unasked []*Entry
	replaced         []*Entry // since the last write
}

// A lodging is room that senders share.
type lodging struct {
	Size
	senders map[any]*sender
}

// A sender has entries in a lodging. Some in the list may have moved on.
type sender struct {
	Size
	entries []*Entry
}

// New returns an empty book.
func New(room Size) *Book {
	lodgings := map[Stage]*lodging{Spilled: {senders: map[any]*sender{}}, Unchecked: {senders: map[any]*sender{}}}
	return &Book{room: room, lodgings: lodgings, byKey: map[cmttypes.TxKey]*Entry{}}
}

// Get returns nil if there is no such entry.
func (b *Book) Get(key cmttypes.TxKey) *Entry { return b.byKey[key] }

// Bytes is the size of all entries.
func (b *Book) Bytes() int {
	return b.checked.Bytes + b.lodgings[Spilled].Bytes + b.lodgings[Unchecked].Bytes
}

// List returns the entries that fit, oldest first.
func (b *Book) List(fits func(*Entry) bool) (entries []*Entry) {
	for place := b.order.Front(); place != nil; place = place.Next() {
		if e := place.Value.(*Entry); fits(e) {
			entries = append(entries, e)
		}
	}
	return entries
}

// Restore takes a record of the log, with no regard to room, which may have been made less. One of [Dropped] undoes those before it.
func (b *Book) Restore(tx cmttypes.Tx, stage Stage, now Moment) {
	key := tx.Key()
	e := b.byKey[key]
	if e == nil {
		e = b.insert(tx, key, now)
	}
	b.move(e, e.stage.with(stage))
}

// Keep is for a client that waits for its block. It promises nothing, and does nothing if there is no room.
func (b *Book) Keep(tx cmttypes.Tx, key cmttypes.TxKey, now Moment) {
	b.raise(tx, key, Kept, wholeShare, now)
}

// Lodge keeps a transaction [Unchecked]. If there is no room, it takes that of the sender that has most, newest first.
func (b *Book) Lodge(tx cmttypes.Tx, key cmttypes.TxKey, from any, now Moment) {
	b.lodge(tx, key, Unchecked, from, now)
}

// Spill is the same for [Spilled].
func (b *Book) Spill(tx cmttypes.Tx, key cmttypes.TxKey, from any, now Moment) {
	b.lodge(tx, key, Spilled, from, now)
}

func (b *Book) lodge(tx cmttypes.Tx, key cmttypes.TxKey, stage Stage, from any, now Moment) {
	e, l := b.byKey[key], b.lodgings[stage]
	if e != nil && e.stage >= stage {
		return
	}
	for l.share(b.room) >= lodgingShare {
		greediest := l.senders[from]
		for _, other := range l.senders {
			if greediest == nil || other.share(b.room) > greediest.share(b.room) {
				greediest = other
			}
		}
		if greediest == l.senders[from] {
			return
		}
		b.move(greediest.entries[len(greediest.entries)-1], Dropped)
	}
	if e != nil { // it was spilled, and now counts against another sender
		b.move(e, Dropped)
	}
	e = b.insert(tx, key, now)
	e.sender = from
	b.move(e, stage)
}

// End is for a transaction that committed state shows can no longer run.
func (b *Book) End(e *Entry, spent bool) {
	if spent {
		b.move(e, Spent)
	} else {
		b.move(e, Dropped)
	}
}

// Replace ends an entry whose place another transaction has taken. That takes over its promise, or if there is no room nothing changes.
func (b *Book) Replace(e *Entry, tx cmttypes.Tx, key cmttypes.TxKey, now Moment) {
	if e.stage.Promised() && b.raise(tx, key, e.stage, partingShare, now) == nil {
		return
	}
	b.move(e, Dropped)
	b.replaced = append(b.replaced, e)
}

// raise returns nil if the transaction needs room, and the book is so full. It never makes room.
func (b *Book) raise(tx cmttypes.Tx, key cmttypes.TxKey, to Stage, share float64, now Moment) *Entry {
	e := b.byKey[key]
	if (e == nil || e.stage.lodged()) && b.checked.share(b.room) >= share {
		return nil
	}
	if e == nil {
		e = b.insert(tx, key, now)
	}
	b.move(e, e.stage.with(to))
	return e
}

func (b *Book) insert(tx cmttypes.Tx, key cmttypes.TxKey, now Moment) *Entry {
	b.serial++
	e := &Entry{Tx: tx, Key: key, Serial: b.serial, Since: now}
	e.place, b.byKey[key] = b.order.PushBack(e), e
	return e
}

// move is every change of stage.
func (b *Book) move(e *Entry, to Stage) {
	from := e.stage
	if to <= from || from >= Spent {
		return
	}
	e.stage = to
	b.count(e, from, -1)
	b.count(e, to, +1)
	if to >= Spent {
		b.order.Remove(e.place)
		delete(b.byKey, e.Key)
		e.place, e.client, e.twin = nil, nil, twin{}
		return
	}
	if to.Promised() && !from.Promised() { // its hour runs from the promise
		e.refusals.lasted = 0
	}
	if to.OnDisk() != from.OnDisk() {
		b.unsaved = append(b.unsaved, e)
	}
}

func (b *Book) count(e *Entry, in Stage, sign int) {
	if in > Unchecked && in < Spent {
		b.checked.add(e, sign)
	}
	if !in.lodged() {
		return
	}
	l := b.lodgings[in]
	s := l.senders[e.sender]
	if s == nil {
		s = new(sender)
		l.senders[e.sender] = s
	}
	l.add(e, sign)
	switch s.add(e, sign); {
	case sign > 0:
		s.entries = append(s.entries, e)
	case s.Txs == 0:
		delete(l.senders, e.sender)
	default:
		s.tidy(in)
	}
}

// tidy leaves an entry of its lodging at the end of the list.
func (s *sender) tidy(lodged Stage) {
	movedOn := func(e *Entry) bool { return e.stage != lodged }
	if len(s.entries) > 2*s.Txs {
		s.entries = slices.DeleteFunc(s.entries, movedOn)
	}
	for last := len(s.entries) - 1; movedOn(s.entries[last]); last-- {
		s.entries = slices.Delete(s.entries, last, last+1)
	}
}

// A Record is an entry as it is to be written.
type Record struct {
	Entry *Entry
	Stage Stage
}

// Unsaved returns what has changed since the last call, or else everything.
func (b *Book) Unsaved(everything bool) (records []Record) {
	entries := b.unsaved
	if b.unsaved = nil; everything {
		entries = b.List(func(*Entry) bool { return true })
	}
	for _, e := range entries {
		if e.stage < Spent {
			records = append(records, Record{e, e.stage.OnDisk()})
		}
	}
	return records
}

// Replaced returns what has left by [Book.Replace] since the last call, and has not come back. The state does not show such an end,
// so the log must, but only once it has what [Book.Unsaved] returned with this.
func (b *Book) Replaced() (txs cmttypes.Txs) {
	for _, e := range b.replaced {
		if b.byKey[e.Key] == nil {
			txs = append(txs, e.Tx)
		}
	}
	b.replaced = nil
	return txs
}

// Saved is told that a record has been synced.
func (r Record) Saved() { r.Entry.saved = r.Stage }
