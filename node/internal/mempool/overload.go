package mempool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/mempool/door"
	"example.org/changeover/node/internal/rpc"
)

// roomPoll is how often the first in line looks whether a full backend has room.
const roomPoll = 10 * time.Millisecond

var (
	errOverloaded = fmt.Errorf("%w: the chain is overloaded", ErrFull)
	errFlooded    = fmt.Errorf("%w, and old blocks were not searched for it", errOverloaded)
	errNoTurn     = fmt.Errorf("%w: too many transactions wait to be checked", ErrFull)
	errOthersWait = fmt.Errorf("%w: others have been waiting longer for what there is", ErrFull)
)

// A passage is one request's way through the door. The door is asked at the first transaction that is new to the node.
type passage struct {
	// txs are those of the request that have yet to be offered.
	txs cmttypes.Txs
	// crowded is set if too few connections are left for a refusal to keep one.
	crowded bool
	asked   bool
	ticket  door.Ticket
	refusal error
}

// next is called after each transaction.
func (p *passage) next() {
	p.ticket.Filed(p.txs[0])
	p.txs = p.txs[1:]
}

// untilTooLate ends a request's wait for a backend's checks, which have no bound of their own, in time for its answer.
func untilTooLate(ctx context.Context, since time.Time) (context.Context, context.CancelFunc) {
	return lazy.Until(ctx, since.Add(rpc.LongestHold-verdictPatience))
}

// offer gives a transaction to the backend, if the door lets it in. Relaying, governance and heartbeats pass the door by.
func (b *broadcast) offer(ctx context.Context) error {
	offer := Offer{Tx: b.Tx, Key: b.key, From: b.From, Since: cmp.Or(b.Renewed, b.Since), Patient: b.Patient, Rest: b.Rest, StepAside: b.stepAside}
	isProtocol := IsAllProtocol(b.Tx)
	if !isProtocol && b.knock(ctx) != nil {
		return b.passage.refusal
	}
	if ticket := &b.passage.ticket; ticket.Probes { // a wait for a predecessor is its sender's doing
		offer.StepAside = before(offer.StepAside, func() { ticket.Probes = false })
	}
	err := errOthersWait
	if isProtocol || b.roomLine.Len() == 0 {
		err = b.Backend.Admit(ctx, offer)
	}
	if errors.Is(err, ErrFull) && offer.Patient {
		err = b.awaitRoom(ctx, offer, err)
	}
	if err != nil && !errors.Is(err, ErrFull) {
		fair.NoteJunk(b.From)
	}
	if err == nil && !isProtocol && b.passage.ticket.Probes && len(b.passage.txs) == 1 {
		b.passage.ticket.Probe(b.key)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return errNoTurn
	}
	return err
}

// knock asks the door once for the whole request.
func (b *broadcast) knock(ctx context.Context) error {
	p := b.passage
	if p.asked {
		return p.refusal
	}
	var admitted bool
	var bytes int
	for _, tx := range p.txs {
		bytes += len(tx)
	}
	fair.NoteBroadcast(b.From, bytes)
	p.asked = true
	if p.ticket, admitted = b.door.Enter(b.From, p.txs, time.Now()); admitted {
		return nil
	}
	how := b.door.Refuse(b.From, len(p.txs), b.strained(), time.Now())
	if p.refusal = errFlooded; how.LookUp {
		p.refusal = errOverloaded
	}
	if how.Rest > 0 && !p.crowded {
		rpc.StepAside(ctx)
		wait.Sleep(ctx, how.Rest)
	}
	return p.refusal
}

// awaitRoom keeps a transaction in line, unread, while the backend is at its configured size. The door has counted it, so
// the wait is short unless the chain stands still. refusal is returned if no room comes, or if it was not for want of that.
func (b *broadcast) awaitRoom(ctx context.Context, offer Offer, refusal error) error {
	if !errors.Is(refusal, errOthersWait) && b.hasRoom() {
		return refusal
	}
	began := time.Now()
	defer func() { rpc.NoteAWait(ctx, began, errors.Is(refusal, ErrFull)) }()
	brief, cancel := context.WithDeadline(ctx, offer.Since.Add(LongestWait))
	defer cancel()
	for {
		leave, err := b.roomLine.Enter(brief, offer.Since)
		for err == nil && !b.hasRoom() && wait.Sleep(brief, roomPoll) {
			continue
		}
		if brief.Err() != nil {
			leave()
			return refusal
		}
		if refusal = b.takeRoom(ctx, offer, leave); !errors.Is(refusal, ErrFull) || b.hasRoom() {
			return refusal
		}
	}
}

// takeRoom keeps the next in line waiting only for a backend that needs transactions in their order.
func (b *broadcast) takeRoom(ctx context.Context, offer Offer, leave func()) error {
	defer leave()
	b.promised.Add(1)
	filed := sync.OnceFunc(func() { b.promised.Add(-1) })
	defer filed()
	if offer.StepAside = before(offer.StepAside, filed); b.AnyOrder {
		leave()
	}
	return b.Backend.Admit(ctx, offer)
}

func (f *Front) hasRoom() bool {
	_, room := f.Backend.Backlog()
	return room > int(f.promised.Load())
}

// before returns a function that calls first, and then another, which may be nil.
func before(then, first func()) func() {
	return func() {
		if first(); then != nil {
			then()
		}
	}
}

// watchBlocks tells the door of each, until ctx ends.
func (f *Front) watchBlocks(ctx context.Context) {
	for told, size := f.Tip.Last().Height, f.Blocks.size.Load(); f.Tip.Await(ctx, told+1) == nil; {
		earlier := size
		told, size = f.Tip.Last().Height, f.Blocks.size.Load()
		f.door.Committed(int(size-earlier), func(key cmttypes.TxKey) door.Fate {
			held := f.Backend.Holds(key) // first, since a block takes it from the backend after it has run it
			switch height := f.Blocks.ranAt(key); {
			case height > 0 && height <= told:
				return door.Ran
			case height > 0 || held:
				return door.Waits
			}
			return door.Dropped
		}, time.Now())
	}
}
