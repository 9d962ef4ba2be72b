package pool

import (
	"cmp"
	"context"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/mempool/typed"
)

const (
	// longLine is some seconds of the busiest account.
	longLine = 2000
	// busyShare is the part of the pool that an account may have even when that is full. Under Zipf 1.1 the busiest sends an eighth.
	busyShare = 4
	// ampleRoom is for more payments than can be in line for it.
	ampleRoom = 10_000
	// sideShare is the part of the pool's size that each other class may hold.
	sideShare = 10
	// sideBytes bounds what is checked again after every block.
	sideBytes = 16 << 20
)

// sheds reports whether to turn a payment away at once, and unread: it is new to an overloaded node, or the request that it came in has
// lost its place in a queue. Most of that would only be found to lack its predecessors.
func (p *Pool) sheds(offer *mempool.Offer) bool {
	if offer.Place.Lost {
		return p.lag.isWorkingOff() && !mempool.MayBeProtocol(offer.Tx)
	}
	return offer.Place.Rank.IsZero() && p.lag.isOverloaded() && !mempool.MayBeProtocol(offer.Tx) && p.door.TurnsAway(offer)
}

// awaitRoom keeps a client's payment in line while the pool is too full for it.
func (p *Pool) awaitRoom(ctx context.Context, offer mempool.Offer, from origin) (turns.Pass, error) {
	if from == afterGap && p.checkPaymentsRoom(offer.Tx, from) == nil { // or a busy account would have to win room twice
		return p.door.PassFor(&offer), nil
	}
	if isBulky(offer.Tx) { // a bulky one has less room, so it would hold up those that fit
		return p.door.PassFor(&offer), nil
	}
	pass, reached := p.door.Await(ctx, offer, func() turns.Room { return p.roomFor(offer.Tx) }, func(tx cmttypes.Tx) (mempool.Claim, bool) {
		leave, _ := p.wallets.Enter(ctx, p.door.PassFor(&offer).Rank)
		defer leave()
		return p.signerOf(tx)
	})
	if !reached {
		return pass, cmp.Or(p.checkPaymentsRoom(offer.Tx, from), errOthersFirst)
	}
	return pass, nil
}

var (
	errOthersFirst = fmt.Errorf("%w: others have been waiting longer for what there is", mempool.ErrFull)
	errOverloaded  = fmt.Errorf("%w: more transactions are waiting than this node can take in %s", mempool.ErrFull, longestQueue)
)

// signerOf returns the claim of a payment that has a good, ordinary signature.
func (p *Pool) signerOf(tx []byte) (c mempool.Claim, signed bool) {
	if envelope, ok := typed.Read(tx); ok && p.Open() {
		c, signed = mempool.Claim{Account: string(envelope.Signer[:]), Sequence: envelope.Sequence}, p.view.Load().isSigned(&envelope)
	}
	return c, signed
}

// roomFor leaves the second half of the pool to the peers, while much that they hold has yet to be taken in. Otherwise
// each node would fill the same room with its own clients' payments, and have none for the others'.
func (p *Pool) roomFor(tx []byte) turns.Room {
	switch free, halfFull := p.fullness(); {
	case p.checkPaymentsRoom(tx, fromClient) != nil, halfFull && p.peers.backlogged():
		return turns.NoRoom
	case halfFull:
		return turns.SomeRoom
	case free < ampleRoom:
		return turns.MuchRoom
	default:
		return turns.AmpleRoom
	}
}

// fullness is of the payments' room. Half is full whenever clients may be waiting for it, here or at other nodes.
func (p *Pool) fullness() (free int, halfFull bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, most := p.queue.held[payments], p.pace.bound(p.limits.Txs)
	return most - held.count, held.count >= most/2 || held.bytes >= p.limits.Bytes/2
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
	if e.class == payments && from != fromPeer && from != fromNode {
		most.count = p.pace.bound(most.count)
	}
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
