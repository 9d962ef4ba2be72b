package turns

import (
	"cmp"
	"context"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// LongestRoomWait is about two full blocks, and less than the 10 s that Hermes gives a node to answer.
	LongestRoomWait = 5 * time.Second
	roomPoll        = 10 * time.Millisecond
	// linger is how long a batch has to bring its next transaction, before the next in line goes on.
	linger = 3 * time.Millisecond
)

// A Door keeps clients' transactions in line, unread, while a mempool is full. A crowd that is refused comes straight back,
// and to refuse it as fast as it can ask takes half of a node. To keep it waiting costs nothing.
//
// Room goes to the transaction that has waited longest, counting from the first time that it was sent here. No room is kept
// for any, so one that turns out to be forged has cost the others only its check. See journal/bug-V13-full-mempools.md.
type Door struct {
	*Ages
	line *Line
	// hopeless is so long a line that a newcomer would not reach the front in time.
	hopeless int
}

// NewDoor is for a mempool of so many transactions.
func NewDoor(size int) *Door {
	return &Door{Ages: newAges(), line: NewLine(1), hopeless: max(size/4, 100)}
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

// Await returns false if others are still ahead when the offer can wait no longer. Otherwise the transaction is to be checked,
// whether or not room was found. signer returns its claim if it is certainly signed, and may be nil.
func (d *Door) Await(ctx context.Context, offer mempool.Offer, hasRoom func() bool, signer func(cmttypes.Tx) (mempool.Claim, bool)) (Pass, bool) {
	pass := PassFor(offer)
	if hasRoom() && (offer.Owed || d.line.Len() == 0) {
		return pass, true
	}
	ctx, cancel := context.WithDeadline(ctx, cmp.Or(offer.Since, time.Now()).Add(LongestRoomWait))
	defer cancel()
	if !offer.Patient {
		cancel()
	}
	if since := pass.Rank; !offer.Owed {
		pass.Rank = d.rank(offer, since, signer)
		if pass.Rank.Equal(since) && d.line.Ahead(since) >= d.hopeless { // it has its age now, and may find another node less busy
			return pass, false
		}
	}
	place, err := d.line.enter(ctx, pass.Rank)
	if err != nil {
		return pass, offer.Owed
	}
	for !hasRoom() && wait.Sleep(ctx, roomPoll) {
		continue
	}
	pass.Waited, pass.Leave = true, func() { place.leaveIn(0) }
	if offer.Followed && ctx.Err() == nil {
		pass.Leave = func() { place.leaveIn(linger) }
	}
	return pass, true
}
