package turns

import (
	"cmp"
	"context"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	roomPoll = 10 * time.Millisecond
	// slowLine is a wait in the middle of the line, at which one who joined its end could expect to run out of time.
	slowLine = mempool.LongestWait / 2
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
	return &Door{line: NewLine(1), known: known{map[cmttypes.TxKey]age{}, map[cmttypes.TxKey]age{}}}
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

// PassFor is for an offer that needs no room.
func (d *Door) PassFor(offer *mempool.Offer) Pass {
	return Pass{Rank: d.placeOf(offer).Rank, Leave: func() {}}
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
func (d *Door) Await(ctx context.Context, offer mempool.Offer, room func() Room, signer func(cmttypes.Tx) (mempool.Claim, bool)) (Pass, bool) {
	offer.Since = cmp.Or(offer.Since, time.Now())
	lost := offer.Place != nil && offer.Place.Lost
	if !lost && d.line.IsSlowerThan(slowLine) && room() < MuchRoom && d.TurnsAway(&offer) {
		return Pass{}, false
	}
	pass := d.PassFor(&offer)
	mayGo := func() bool {
		left := room()
		return left >= MuchRoom || left == SomeRoom && !d.olderElsewhere(pass.Rank)
	}
	if d.line.Len() == 0 && mayGo() {
		return pass, true
	} else if lost {
		return pass, false
	}
	var deadline time.Time
	if offer.Patient {
		deadline = offer.Since.Add(mempool.LongestWait)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	pass.Rank = d.rank(offer, offer.Since, signer)
	place := d.line.enter(ctx, pass.Rank, time.Time{})
	if place == nil {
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
	return pass, true
}
