package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
)

const (
	// A client's transaction may be ahead of those before it, which are still on their way from other
	// nodes. It is told what sequence is expected only if they are missing from a block that comes gapWait later.
	gapWait = 2 * time.Second
	// overtaken is as long as a gap lasts that comes only of a client's requests passing each other.
	overtaken = 50 * time.Millisecond
)

// Invalid is the application's refusal of a transaction. Any other error is the pool's own.
type Invalid struct{ error }

func (i Invalid) Unwrap() error { return i.error }

// gap is the refusal of a transaction whose predecessor is missing. It is not [Invalid], since no node can tell late from never.
type gap struct {
	// expected is the sequence that is next here.
	expected uint64
	// claimed is the transaction's own claim that is ahead of its turn.
	claimed claim
	class   class
	// follower is nil unless the transaction can be checked with its predecessor.
	follower *ready
}

func (g gap) Error() string {
	return mempool.ErrAhead.Error() + ": " + mismatch(g.expected, g.claimed).Error()
}

func (gap) Unwrap() []error { return []error{mempool.ErrAhead, sdkerrors.ErrWrongSequence} }

type origin int

const (
	fromClient origin = iota
	// afterGap is from a client that was given room, and then had to wait for its predecessor.
	afterGap
	// fromNode is this node's heartbeat, or what an earlier process admitted.
	fromNode
	fromPeer
	// asQuestion is from a client that only wants to know what the answer would be.
	asQuestion
)

// submit admits a client's transaction. After any error but ErrSeen, that has been neither kept nor shown to anyone.
func (p *Pool) submit(ctx context.Context, offer mempool.Offer) error {
	if p.Knows(ID(offer.Hash())) {
		return mempool.ErrSeen
	}
	if offer.Since = cmp.Or(offer.Since, time.Now()); offer.Place == nil {
		offer.Place = new(mempool.Place)
	}
	if p.sheds(&offer) {
		return errOverloaded
	}
	err := p.admitInOrder(ctx, offer)
	if p.door.Checked(&offer, err); err == nil {
		p.lag.note(time.Since(offer.Since)-offer.Place.Early, time.Since(cmp.Or(offer.Place.Rank, offer.Since))-offer.Place.Early)
	}
	return err
}

// admitInTurn also reports whether the transaction has been in line for room.
func (p *Pool) admitInTurn(ctx context.Context, offer mempool.Offer, from origin) (waited bool, err error) {
	line, pass := p.wallets, turns.Pass{}
	if mempool.MayBeProtocol(offer.Tx) {
		line, pass = p.relayers, p.door.PassFor(&offer)
	} else if pass, err = p.awaitRoom(ctx, offer, from); err != nil {
		return true, err
	}
	defer pass.Leave()
	if err := p.refuseUnread(offer.Tx, from); err != nil {
		return pass.Waited, err
	}
	var deadline time.Time
	if line == p.wallets && p.lag.isWorkingOff() { // otherwise a long wait is for a slow block, and no reason to refuse
		deadline = offer.Since.Add(mempool.LongestWait)
	}
	leave, placed := line.EnterBy(ctx, pass.Rank, deadline)
	if !placed {
		return pass.Waited, cmp.Or(ctx.Err(), errOverloaded)
	}
	defer leave()
	in := incoming{id: ID(offer.Key), tx: offer.Tx}
	if p.app != nil && line == p.wallets {
		in.ticket = &ticket{ctx, pass.Rank, deadline, leave, len(offer.Rest) > 0}
	}
	return pass.Waited, p.readAndAdmit(in, from)
}

// readAndAdmit is for a transaction that is not a peer's.
func (p *Pool) readAndAdmit(in incoming, from origin) error {
	if err := p.screen(in); err != nil {
		return err
	}
	if judged, err := p.admitTyped(in, from); judged {
		return err
	}
	e, decoded, err := p.read(in, from)
	if err != nil {
		return err
	}
	return p.admit(e, decoded, from, in.ticket)
}

func (p *Pool) screenHeard(in incoming) error {
	if err := p.screen(in); err != nil {
		return err
	}
	if p.refusedLately(in.id) {
		return Invalid{errRefusedLately}
	}
	return p.refuseUnread(in.tx, fromPeer)
}

// hear admits a transaction that another node has passed on.
func (p *Pool) hear(in incoming, how depth) error {
	if err := p.screenHeard(in); err != nil {
		return err
	}
	if judged, err := p.admitTyped(in, fromPeer); judged {
		return err
	}
	if how == signatures && !copies.IsPadded(in.tx) {
		if judged, err := p.admitSkimmed(in); judged {
			return err
		}
	}
	e, decoded, err := p.read(in, fromPeer)
	if err != nil {
		return err
	}
	if err = p.admit(e, decoded, fromPeer, nil); err != nil && !isFault(err) && p.skimsAsAnother(e) {
		return Invalid{sdkerrors.ErrInvalidPubKey.Wrap("it is signed by an account that its messages do not name")}
	}
	return err
}

var errRefusedLately = errors.New("refused since the last block")

func (p *Pool) noteRefusal(id ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.refused) < p.limits.Txs {
		p.refused[id] = true
	}
}

// refusedLately keeps a rival relayer's transaction from being fetched and checked once for each peer that took it.
func (p *Pool) refusedLately(id ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refused[id]
}

// screen turns away what needs no decoding to be turned away.
func (p *Pool) screen(in incoming) error {
	v := p.view.Load()
	if v == nil {
		return mempool.ErrClosed
	}
	if p.Knows(in.id) { // first, since the limit may have fallen
		return mempool.ErrSeen
	}
	if largest := p.largestTx(v); len(in.tx) > largest {
		return fmt.Errorf("%w: it has %d bytes, and the most is %d", mempool.ErrTooLarge, len(in.tx), largest)
	}
	return nil
}

// largestTx is what CometBFT lets a proposer take, and no less: other kinds of node say yes to all of that.
func (p *Pool) largestTx(v *view) int {
	block := v.blockLimits().bytes
	if block <= 0 {
		block = cmttypes.MaxBlockSizeBytes
	}
	// MaxDataBytesNoEvidence would panic if nothing were left.
	room := int(block - cmttypes.MaxOverheadForBlock - cmttypes.MaxHeaderBytes - cmttypes.MaxCommitBytes(int(p.validators.Load())))
	largest := max(0, min(p.limits.TxBytes, room))
	for largest > 0 && sizeInBlock(largest) > room {
		largest--
	}
	return largest
}

func (p *Pool) read(in incoming, from origin) (*entry, sdk.Tx, error) {
	if (p.limits.NoPadding || from == fromClient) && copies.IsPadded(in.tx) { // which fast nodes would never propose
		return nil, nil, Invalid{copies.ErrPadded}
	}
	e, decoded, err := p.decode(in)
	if err != nil {
		return nil, nil, Invalid{err}
	}
	return e, decoded, nil
}

// admit has a ticket only for a wallet's transaction.
func (p *Pool) admit(e *entry, tx sdk.Tx, from origin, t *ticket) error {
	p.verify(e)
	err := p.refuseEarly(e)
	if r := p.readyOf(e, tx, from); err == nil && r != nil && t != nil {
		err = p.awaitVerdict(r, t)
	} else if err == nil {
		if err = p.check(e, tx, from); err == nil && from != asQuestion {
			p.peers.spread(e)
		}
	}
	return p.withFollower(err, e, tx, from)
}

// check files an entry if the application accepts it.
func (p *Pool) check(e *entry, tx sdk.Tx, from origin) error {
	d := p.checkSlotOf(e)
	defer p.lock(d)()
	return p.checkIn(d, e, tx, from)
}

// checkIn is called with the slot locked.
func (p *Pool) checkIn(d *checkSlot, e *entry, tx sdk.Tx, from origin) error {
	if e.unvalidated {
		if err := validate(tx); err != nil {
			return Invalid{err}
		}
	}
	p.refresh(d, e.class)
	p.recheckBefore(d, e)
	bases := d.view.sequences(e.claims)
	err := p.place(e, d.view, bases, from, false)
	if errors.Is(err, sdkerrors.ErrWrongSequence) && p.ignoresSequences(d, e, tx, bases) {
		e.class, e.claims, e.opaque, bases = unordered, nil, true, nil
	} else if err != nil {
		return err
	}
	attempt, err := p.tryAfterTyped(d, e, tx)
	if err != nil && from != fromPeer && p.unorderedCopyWaits(e) {
		return copies.ErrCopied
	} else if err != nil {
		return Invalid{err}
	}
	if from == asQuestion {
		return nil
	}
	e.height, e.checked = d.view.height(), d.view.height()
	p.keepDecoded(e, tx)
	if err := p.place(e, d.view, bases, from, true); err != nil {
		return err
	}
	attempt.Write()
	return nil
}

func (p *Pool) checkSlotOf(e *entry) *checkSlot {
	if e.class != payments {
		return p.slotOf(e.class, "")
	}
	return p.slotOf(payments, e.claims[0].account)
}

func (p *Pool) slotOf(c class, account string) *checkSlot {
	switch spread := p.checkSlots[payments:]; {
	case p.app != nil && c != heartbeats:
		return &spread[0]
	case c != payments:
		return &p.checkSlots[c]
	default:
		return &spread[maphash.String(p.seed, account)%uint64(len(spread))]
	}
}

// place says why there is no place for an entry. If there is one, it may take it. bases are its signers' sequences in a view.
func (p *Pool) place(e *entry, v *view, bases []uint64, from origin, take bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.byID[e.id] != nil || p.included.Has(e.id) {
		return mempool.ErrSeen
	}
	if latest := p.view.Load(); latest != v {
		bases = latest.sequences(e.claims)
	}
	p.queue.advance(e.claims, bases)
	for i, c := range e.claims {
		switch next := p.queue.lane(c.account, bases[i]).next(); {
		case c.sequence > next:
			return gap{expected: next, claimed: c, class: e.class}
		case c.sequence < next && from != fromPeer && p.isCopied(e, c):
			return copies.ErrCopied
		case c.sequence < next:
			return Invalid{mismatch(next, c)}
		}
	}
	e.heavy = v.blockLimits().isHeavy(e)
	if err := p.checkCapacity(e, from); err != nil {
		return err
	}
	if take {
		e.local = from != fromPeer
		p.queue.add(e)
		p.notify()
		if e.class == unordered {
			p.unordered.Add(e.tx)
		}
		for _, c := range e.claims {
			p.wakeClients(claim{c.account, c.sequence + 1})
		}
	}
	return nil
}

// mismatch has the very words that wallets and relayers read.
func mismatch(expected uint64, c claim) error {
	return sdkerrors.ErrWrongSequence.Wrapf("account sequence mismatch, expected %d, got %d", expected, c.sequence)
}
