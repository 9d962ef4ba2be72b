package pool

import (
	"fmt"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/door"
)

const (
	// longLine is some seconds of the busiest account.
	longLine = 2000
	// busyShare is the part of the pool that an account may have even when that is full. Under Zipf 1.1 the busiest sends an eighth.
	busyShare = 4
	// sideShare is the part of the pool's size that each other class may hold.
	sideShare = 10
	// sideBytes bounds what is checked again after every block.
	sideBytes = 16 << 20
)

// Backlog is [mempool.Backend]'s. While the pool is half full, what listed peers hold has the first claim to its room. Otherwise
// each node would fill the same room with its own clients' payments, and have none for the others'.
func (b *Backend) Backlog() (waiting door.Queue, room int) {
	p, coming := b.pool, b.gossip.backlog()
	p.mu.Lock()
	defer p.mu.Unlock()
	held, most := p.queue.held[payments], amount{p.limits.Txs, p.limits.Bytes}.forClients()
	if room = most.count - held.count; room < most.count/2 {
		room -= coming
	}
	if v := p.view.Load(); v != nil {
		waiting = door.Measure(held.count, held.bytes, float64(p.queue.gas), v.limits.bytes, v.limits.gas)
	}
	waiting.Size += coming
	return waiting, max(0, min(room, (most.bytes-held.bytes)/min(bulkyBytes, max(1, most.bytes/2))))
}

// forClients is less than all, so that what they send finds room on other nodes.
func (a amount) forClients() amount {
	return amount{a.count - a.count/sideShare, a.bytes - a.bytes/sideShare}
}

// isHalfFull is true of the payments' room whenever clients may be waiting for it, here or at other nodes.
func (p *Pool) isHalfFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.queue.held[payments]
	return held.count >= p.limits.Txs/2 || held.bytes >= p.limits.Bytes/2
}

// refuseUnread turns a payment away from a full pool without decoding it.
func (p *Pool) refuseUnread(tx []byte, from origin) error {
	err := p.checkPaymentsRoom(tx, from)
	if err == nil || mempool.MayBeProtocol(tx) {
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

// checkCapacity turns clients away a little early, so that what they send finds room on other nodes.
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
		most = most.forClients()
	case afterGap:
		most = amount{most.count - most.count/sideShare/2, most.bytes - most.bytes/sideShare/2}
	case fromNode:
		most = amount{most.count + most.count/sideShare, most.bytes + most.bytes/sideShare}
	case fromPeer:
	}
	left := amount{most.count - held.count, most.bytes - held.bytes}
	if left.count > 0 && left.bytes >= len(e.tx) && !p.queue.hogs(e, left, most) {
		return nil
	}
	return fmt.Errorf("%w: it has %d transactions of %d, and %d bytes of %d", mempool.ErrFull, held.count, most.count, held.bytes, most.bytes)
}
