package pool

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// longLine is some seconds of the busiest account.
	longLine = 2000
	// sideShare is the part of the pool's size that each other class may hold.
	sideShare = 10
	// sideBytes bounds what is checked again after every block.
	sideBytes = 16 << 20

	// longestRoomWait is about two full blocks.
	longestRoomWait = 5 * time.Second
	roomPoll        = 10 * time.Millisecond
)

// awaitRoom keeps a client's payment in line, unread, while the pool is too full for it. A crowd that is refused comes
// straight back, and to refuse it as fast as it can ask takes half of a node. To keep it waiting costs nothing.
//
// Once it returns the payment is to be submitted, whether or not room was found. Room goes to the oldest request, and is kept
// for none. The next in line goes on after leave is called, so that a block does not set them all running at once.
func (p *Pool) awaitRoom(ctx context.Context, tx []byte, from origin, rank, asked time.Time) (leave func(), queued bool) {
	if isBulky(tx) || p.isRoomy(tx, from) && p.door.Len() == 0 || p.goesAhead(tx) { // a bulky one has less room, so it would hold up those that fit
		return func() {}, false
	}
	ctx, cancel := context.WithDeadline(ctx, asked.Add(longestRoomWait))
	defer cancel()
	leave, err := p.door.Enter(ctx, rank)
	for patient := err == nil; patient && !p.isRoomy(tx, from); {
		patient = wait.Sleep(ctx, roomPoll)
	}
	return leave, true
}

// isRoomy leaves the second half of the pool to the peers, while much that they hold has yet to be taken in. Otherwise
// each node would fill the same room with its own clients' payments, and have none for the others'.
func (p *Pool) isRoomy(tx []byte, from origin) bool {
	return p.checkPaymentsRoom(tx, from) == nil && (from == asOwed || !p.isHalfFull() || !p.peers.backlogged())
}

// isHalfFull is true whenever clients may be waiting for room, here or at other nodes.
func (p *Pool) isHalfFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.queue.held[payments]
	return held.count >= p.limits.Txs/2 || held.bytes >= p.limits.Bytes/2
}

// goesAhead is true of a transaction that may need none of the payments' room.
func (p *Pool) goesAhead(tx []byte) bool {
	return p.Knows(IDOf(tx)) || slices.ContainsFunc(protocolURLs, func(url string) bool { return bytes.Contains(tx, []byte(url)) })
}

// refuseUnread turns a payment away from a full pool without decoding it.
func (p *Pool) refuseUnread(tx []byte, from origin) error {
	err := p.checkPaymentsRoom(tx, from)
	if err == nil || p.goesAhead(tx) {
		return nil
	}
	return err
}

// checkPaymentsRoom is checkCapacity for bytes that have not been decoded, and are taken for a payment.
func (p *Pool) checkPaymentsRoom(tx []byte, from origin) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.checkCapacity(&entry{class: payments, tx: tx}, from)
}

// checkCapacity turns clients away a little early, so that what they were promised finds room on other nodes, and here again.
// Nothing is dropped to make room, so a flood is stopped while there still is some: bulky payments
// at half, as are those that only a heavy one's turn would move, and an account once it holds more than is left for all the others.
func (p *Pool) checkCapacity(e *entry, from origin) error {
	held, most := p.queue.held[e.class], amount{p.limits.Txs, p.limits.Bytes}
	if e.class != payments {
		most = amount{max(most.count/sideShare, 1000), max(min(most.bytes/sideShare, sideBytes), 2*p.limits.TxBytes)}
	} else if isBulky(e.tx) || p.queue.joinsAJam(e) {
		most.bytes = min(most.bytes, max(most.bytes/2, 2*p.limits.TxBytes))
	}
	if p.queue.joinsAJam(e) {
		most.count /= 2
	}
	switch from {
	case fromClient, asQuestion:
		most = amount{most.count - most.count/sideShare, most.bytes - most.bytes/sideShare}
	case asOwed:
		most = amount{most.count + most.count/sideShare, most.bytes + most.bytes/sideShare}
	case fromPeer:
	}
	left := amount{most.count - held.count, most.bytes - held.bytes}
	if left.count > 0 && left.bytes >= len(e.tx) && !p.queue.hogs(e, left) {
		return nil
	}
	return fmt.Errorf("%w: it has %d transactions of %d, and %d bytes of %d", mempool.ErrFull, held.count, most.count, held.bytes, most.bytes)
}
