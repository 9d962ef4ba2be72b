package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/cometbft/cometbft/mempool"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

const (
	// A client's payment may be ahead of the ones before it, which are still on their way from
	// other nodes. If its account has moved within activeFor, it is taken on trust. If not, the
	// client is kept waiting for gapWait, and then told which sequence is expected.
	activeFor = 5 * time.Second
	gapWait   = 2 * time.Second
	gapPoll   = 20 * time.Millisecond
	// widestGap is some seconds of the busiest account.
	widestGap, narrowGap = 2000, 32

	// sideShare is the part of the pool's size that each other class may hold, and that may be stranded.
	sideShare = 10
	// sideBytes bounds what is checked again after every block.
	sideBytes = 16 << 20
	// maxDeferred bounds the peers' transactions that are kept for a second try, by count and by size.
	maxDeferred, maxDeferredBytes = 1000, 8 << 20
)

// ErrClosed means that the pool has no state to check against yet.
var ErrClosed = errors.New("no block has been committed yet")

// Invalid is the application's refusal of a transaction. Any other error is the pool's own.
type Invalid struct{ error }

func (i Invalid) Unwrap() error { return i.error }

// gap is the refusal of a transaction whose predecessor is missing.
type gap struct {
	Invalid
	missing claim
}

func (g gap) Unwrap() error { return g.Invalid }

type origin int

const (
	fromClient origin = iota
	fromPeer
	// asQuestion is from a client that only wants to know what the answer would be.
	asQuestion
)

// Submit admits a client's transaction.
func (p *Pool) Submit(tx []byte) error { return p.SubmitSince(tx, time.Now(), func() {}) }

// SubmitSince is Submit for a client that has been waiting since some time, as for the rest of a batch.
// It calls idle before it waits for a missing predecessor.
func (p *Pool) SubmitSince(tx []byte, asked time.Time, idle func()) error {
	if err := p.refuseUnread(tx); err != nil {
		return err
	}
	e, decoded, err := p.read(tx)
	if err != nil {
		return err
	}
	e.local = true
	for {
		var g gap
		if err = p.admitInTurn(e, decoded); !errors.As(err, &g) || p.openGaps.Has(g.missing) {
			return err
		}
		if idle(); !p.awaitChange(g, asked.Add(gapWait)) {
			p.openGaps.Add(g.missing) // so that the account's next payments need not wait too
			return err
		}
	}
}

// refuseUnread turns a payment away from a full pool without decoding it, since a crowd that is
// refused comes straight back.
func (p *Pool) refuseUnread(tx []byte) error {
	p.mu.Lock()
	err := p.checkRoom(&entry{class: payments, tx: tx}, true)
	p.mu.Unlock()
	if err == nil || p.Knows(IDOf(tx)) || slices.ContainsFunc(dutyURLs, func(url string) bool { return bytes.Contains(tx, []byte(url)) }) {
		return nil
	}
	return err
}

// admitInTurn lets only a few clients' payments line up at the desks, or the peers' would never get there.
func (p *Pool) admitInTurn(e *entry, tx sdk.Tx) error {
	if e.class == payments {
		p.clients <- struct{}{}
		defer func() { <-p.clients }()
	}
	return p.admit(e, tx, fromClient, inFull)
}

// awaitChange reports whether, before a deadline, a block came or a gap's lane moved.
func (p *Pool) awaitChange(g gap, deadline time.Time) bool {
	for v := p.view.Load(); time.Now().Before(deadline); {
		time.Sleep(gapPoll)
		p.mu.Lock()
		l := p.queue.lanes[g.missing.account]
		moved := l != nil && l.next != g.missing.sequence
		p.mu.Unlock()
		if moved || p.view.Load() != v {
			return true
		}
	}
	return false
}

// Check says whether Submit would admit a transaction.
func (p *Pool) Check(tx []byte) error {
	e, decoded, err := p.read(tx)
	if err != nil {
		return err
	}
	return p.admit(e, decoded, asQuestion, inFull)
}

// rumour is a peer's transaction that has yet to be admitted.
type rumour struct {
	tx      []byte
	depth   depth
	retried bool
}

// hear admits a peer's transaction. The peer may be a block ahead, so one that fails has a second
// try after the next block.
func (p *Pool) hear(r rumour) error {
	e, decoded, err := p.read(r.tx)
	if err != nil {
		return err
	}
	if p.refusedLately(e.id) {
		return errRefusedLately
	}
	if err = p.admit(e, decoded, fromPeer, r.depth); err == nil || errors.Is(err, mempool.ErrTxInCache) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.refused) < p.limits.Txs {
		p.refused[e.id] = true
	}
	if errors.As(err, &Invalid{}) && !r.retried && len(p.deferred) < maxDeferred && p.deferredBytes+len(r.tx) <= maxDeferredBytes {
		p.deferred, p.deferredBytes = append(p.deferred, rumour{tx: r.tx, retried: true}), p.deferredBytes+len(r.tx)
	}
	return err
}

var errRefusedLately = errors.New("refused since the last block")

// refusedLately keeps a rival relayer's transaction from being fetched and checked once for each peer that took it.
func (p *Pool) refusedLately(id ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refused[id]
}

func (p *Pool) read(tx []byte) (*entry, sdk.Tx, error) {
	v, largest := p.view.Load(), p.limits.TxBytes
	if v == nil {
		return nil, nil, ErrClosed
	}
	if block := v.room().bytes; block > 0 {
		largest = min(largest, int(block-block/8)) // a block has a header and a commit too
	}
	if len(tx) > largest {
		return nil, nil, mempool.ErrTxTooLarge{Max: largest, Actual: len(tx)}
	}
	if p.Knows(IDOf(tx)) {
		return nil, nil, mempool.ErrTxInCache
	}
	e, decoded, err := p.ledger.read(tx)
	if err != nil {
		return nil, nil, Invalid{err}
	}
	return e, decoded, nil
}

func (p *Pool) admit(e *entry, tx sdk.Tx, from origin, how depth) error {
	d := p.deskOf(e)
	d.mu.Lock()
	defer d.mu.Unlock()
	p.refresh(d, e.class)
	bases := d.view.sequences(e.claims)
	if err := p.place(e, bases, from, false); err != nil {
		return err
	}
	attempt := d.branch.CacheMultiStore()
	err := d.view.check(attempt, e, tx, how)
	if errors.Is(err, sdkerrors.ErrPanic) { // stock IAVL can trip a reader while it is being written to
		attempt = d.branch.CacheMultiStore()
		err = d.view.check(attempt, e, tx, how)
	}
	if err != nil {
		return Invalid{err}
	}
	if from == asQuestion {
		return nil
	}
	e.height, e.at = d.view.height(), p.now()
	if err := p.place(e, bases, from, true); err != nil {
		return err
	}
	attempt.Write()
	if from == fromClient && e.class != heartbeats {
		p.log.append(e)
	}
	p.spread(e)
	return nil
}

func (p *Pool) deskOf(e *entry) *desk {
	if e.class != payments {
		return &p.desks[e.class]
	}
	spread := p.desks[payments:]
	return &spread[maphash.String(p.seed, e.claims[0].account)%uint64(len(spread))]
}

// place says why there is no place for an entry. If there is one, it may take it.
func (p *Pool) place(e *entry, bases []uint64, from origin, take bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.byID[e.id] != nil || p.saved.Has(e.id) {
		return mempool.ErrTxInCache
	}
	now := p.now()
	for i, c := range e.claims {
		l := p.queue.lane(c.account, bases[i], now)
		if err := p.checkSequence(e, c, l, from); err != nil {
			return err
		}
	}
	if err := p.checkRoom(e, from != fromPeer); err != nil {
		return err
	}
	if take {
		p.queue.add(e, bases)
		if most := p.limits.Txs / sideShare; p.queue.stranded > most {
			p.queue.shed(most * 3 / 4)
		}
	}
	return nil
}

func (p *Pool) checkSequence(e *entry, c claim, l *lane, from origin) error {
	if c.sequence == l.next {
		return nil
	}
	ahead := c.sequence > l.next && l.entries[c.sequence] == nil
	if ahead && e.class == payments && c.sequence-l.next <= widestGap && (from == fromPeer || p.takesOnTrust(l)) {
		return nil
	}
	// Wallets and relayers read these very words.
	mismatch := Invalid{sdkerrors.ErrWrongSequence.Wrapf("account sequence mismatch, expected %d, got %d", l.next, c.sequence)}
	if ahead {
		return gap{mismatch, claim{c.account, l.next}}
	}
	return mismatch
}

// takesOnTrust reports whether a client may be ahead of its turn. That costs it nothing, so when
// many are, each may be only a little.
func (p *Pool) takesOnTrust(l *lane) bool {
	return p.now().Sub(l.moved) < activeFor && (p.queue.stranded < p.limits.Txs/sideShare/2 || l.stranded() < narrowGap)
}

// checkRoom turns clients away a little early, so that what they were promised finds room on other nodes.
// Nothing is dropped to make room, so a flood is stopped while there still is some: bulky payments
// at half, and an account once it holds more than is left for all the others.
func (p *Pool) checkRoom(e *entry, early bool) error {
	held, most := p.queue.held[e.class], amount{p.limits.Txs, p.limits.Bytes}
	if e.class != payments {
		most = amount{max(most.count/sideShare, 1000), max(min(most.bytes/sideShare, sideBytes), 2*p.limits.TxBytes)}
	} else if isBulky(e.tx) {
		most.bytes = min(most.bytes, max(most.bytes/2, 2*p.limits.TxBytes))
	}
	if early {
		most = amount{most.count - most.count/sideShare, most.bytes - most.bytes/sideShare}
	}
	left := amount{most.count - held.count, most.bytes - held.bytes}
	if left.count > 0 && left.bytes >= len(e.tx) && !p.queue.hogs(e, left) {
		return nil
	}
	full := mempool.ErrMempoolIsFull{NumTxs: held.count, MaxTxs: most.count, TxsBytes: int64(held.bytes), MaxTxsBytes: int64(most.bytes)}
	return fmt.Errorf("%w; the chain is overloaded, so send it again later", full)
}
