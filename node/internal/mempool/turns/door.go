package turns

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/recent"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// LongestRoomWait is about two full blocks, and less than the 10 s that Hermes gives a node to answer.
	LongestRoomWait = 5 * time.Second
	// LongestQueueWait is for a payment in a queue that is moving. To refuse it would only have it come straight back, with all that follow it.
	LongestQueueWait = 45 * time.Second
	// refusalsKept is half a minute of a great overload.
	refusalsKept = 500_000
	roomPoll     = 10 * time.Millisecond
	// slowLine is a wait in the middle of the line, at which one who joined its end could expect to run out of time.
	slowLine = LongestRoomWait / 2
	// linger is how long a batch has to bring its next transaction, before the next in line goes on.
	linger = 3 * time.Millisecond
)

// A Door keeps clients' transactions in line, unread, while a mempool is full. A crowd that is refused comes straight back,
// and to refuse it as fast as it can ask takes half of a node. To keep it waiting costs nothing.
//
// Room goes to the transaction that has waited longest, counting from the first time that it was sent to any node. No room is kept
// for any, so one that turns out to be forged has cost the others only its check. See journal/bug-V13-full-mempools.md.
type Door struct {
	line *Line
	// refused has the first bytes of their hashes, and moved is when a transaction last found room, in Unix nanoseconds.
	refused *recent.Set[[8]byte]
	moved   atomic.Int64

	mu             sync.Mutex
	known          known
	changed        bool             // since the file was written
	untold         []cmttypes.TxKey // to peers
	untoldBacklogs []cmttypes.TxKey
	// peersHead is since when the first in any peer's line has been waiting, as it was heard at some time.
	peersHead, heard time.Time
}

// NewDoor returns one at which nobody waits.
func NewDoor() *Door {
	return &Door{line: NewLine(1), refused: recent.New[[8]byte](refusalsKept), known: known{map[cmttypes.TxKey]age{}, map[cmttypes.TxKey]age{}}}
}

// Len is how many are in line.
func (d *Door) Len() int { return d.line.Len() }

// A Pass lets a transaction be checked.
type Pass struct {
	// Rank is the time by which it takes its turns.
	Rank time.Time
	// Waited is set if it has been in line.
	Waited bool
	// Leave lets the next in line go on, so that a block does not set them all running at once. It may be called more than once.
	Leave func()
}

// PassFor is for an offer that needs no place in line.
func PassFor(offer mempool.Offer) Pass {
	if offer.Owed {
		return Pass{Leave: func() {}}
	}
	return Pass{Rank: cmp.Or(offer.Since, time.Now()), Leave: func() {}}
}

// Room is how much a mempool has for a transaction.
type Room int

// The amounts of room.
const (
	NoRoom Room = iota
	// SomeRoom is in the second half of the mempool. That is left to the node whose clients have waited longest,
	// since what any node admits fills them all. The first half is enough to keep blocks full.
	SomeRoom
	MuchRoom
	// AmpleRoom is so much that the order does not matter, and nobody waits for another's check.
	AmpleRoom
)

// Await returns false if others are still ahead when the offer can wait no longer. Otherwise the transaction is to be checked,
// whether or not room was found. signer returns its claim if it is certainly signed, and may be nil.
// What is owed has room of its own, and needs no place in line.
func (d *Door) Await(ctx context.Context, offer mempool.Offer, room func() Room, signer func(cmttypes.Tx) (mempool.Claim, bool)) (Pass, bool) {
	pass := PassFor(offer)
	since := pass.Rank
	mayGo := func() bool {
		left := room()
		return left >= MuchRoom || left == SomeRoom && !d.olderElsewhere(pass.Rank)
	}
	if offer.Owed || d.line.Len() == 0 && mayGo() {
		return pass, true
	}
	if d.line.IsSlowerThan(slowLine) && room() < MuchRoom && d.TurnsAway(&offer) {
		return pass, false
	}
	ctx, cancel := d.patience(ctx, &offer, since)
	defer cancel()
	pass.Rank = d.rank(offer, since, signer)
	d.noteRest(offer.Rest, since)
	place, err := d.line.enter(ctx, pass.Rank)
	if err != nil {
		return pass, false
	}
	for !mayGo() && wait.Sleep(ctx, roomPoll) {
		continue
	}
	pass.Waited, pass.Leave = true, func() { place.leaveIn(0) }
	switch left := room(); {
	case ctx.Err() != nil && left == SomeRoom && !mayGo():
		pass.Leave()
		return pass, false
	case left == AmpleRoom:
		pass.Leave()
	case len(offer.Rest) > 0 && ctx.Err() == nil:
		pass.Leave = func() { place.leaveIn(linger) }
	}
	if ctx.Err() == nil {
		d.moved.Store(time.Now().UnixNano())
	}
	return pass, true
}

// patience ends when an offer may wait in line no longer. One that was turned away before may stay for as long as the line moves.
func (d *Door) patience(ctx context.Context, offer *mempool.Offer, since time.Time) (context.Context, context.CancelFunc) {
	key := offer.Hash()
	switch {
	case !offer.Patient:
		return context.WithDeadline(ctx, time.Time{})
	case !d.refused.Has([8]byte(key[:])):
		return context.WithDeadline(ctx, since.Add(LongestRoomWait))
	}
	ctx, cancel := context.WithDeadline(ctx, since.Add(LongestQueueWait))
	var watch func()
	watch = func() {
		if still := time.Since(time.Unix(0, d.moved.Load())); still >= LongestRoomWait {
			cancel()
		} else if ctx.Err() == nil {
			time.AfterFunc(LongestRoomWait-still, watch)
		}
	}
	first := time.AfterFunc(LongestRoomWait, watch)
	return ctx, func() {
		first.Stop()
		cancel()
	}
}
