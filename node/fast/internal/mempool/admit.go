package mempool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/cometbft/cometbft/mempool"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/wait"
)

const (
	// A client's transaction may be ahead of those before it, which are still on their way from other
	// nodes. Its sequence is called wrong only if they are missing from a block that comes gapWait later.
	gapWait = 2 * time.Second
	gapPoll = 10 * time.Millisecond
	// longestGapWait is less than the 10 s that Hermes gives a node to answer.
	longestGapWait = 8 * time.Second
	// longLine is some seconds of the busiest account.
	longLine = 2000

	// sideShare is the part of the pool's size that each other class may hold.
	sideShare = 10
	// sideBytes bounds what is checked again after every block.
	sideBytes = 16 << 20
)

var (
	// ErrClosed means that the pool has no state to check against yet.
	ErrClosed = errors.New("no block has been committed yet")
	// ErrAhead means that the transaction was not kept, though there may be nothing wrong with it.
	ErrAhead = errors.New("this node lacks an earlier transaction of the signer, and cannot tell whether others have it")
)

// Invalid is the application's refusal of a transaction. Any other error is the pool's own.
type Invalid struct{ error }

func (i Invalid) Unwrap() error { return i.error }

// gap is the refusal of a transaction whose predecessor is missing.
type gap struct {
	Invalid
	// claimed is the transaction's own claim that is ahead of its turn.
	claimed claim
	class   class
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
func (p *Pool) Submit(tx []byte) error {
	return p.SubmitSince(context.Background(), tx, time.Now(), func() {})
}

// SubmitSince is Submit for a client that has been waiting since some time, as for the rest of a batch.
// It calls idle before it waits for a missing predecessor, which it does at most until ctx ends.
// After any error but mempool.ErrTxInCache, the transaction has been neither kept nor shown to anyone.
func (p *Pool) SubmitSince(ctx context.Context, tx []byte, asked time.Time, idle func()) error {
	if err := p.refuseUnread(tx); err != nil {
		return err
	}
	e, decoded, err := p.read(tx)
	if err != nil {
		return err
	}
	e.local = true
	for {
		v, g := p.view.Load(), gap{}
		if err = p.admitInTurn(e, decoded); !errors.As(err, &g) || v.wellAfter(asked) && !p.peers.backlogged() {
			return err
		}
		if idle(); !p.awaitChange(ctx, v, g.claimed, asked.Add(longestGapWait)) {
			return ErrAhead
		}
	}
}

// wellAfter reports whether a view's block came gapWait after a moment, and was not made before it:
// to a node that was cut off, old blocks come late.
func (v *view) wellAfter(asked time.Time) bool {
	return v.since.Sub(asked) > gapWait && v.ctx.BlockTime().After(asked)
}

// refuseUnread turns a payment away from a full pool without decoding it, since a crowd that is
// refused comes straight back.
func (p *Pool) refuseUnread(tx []byte) error {
	p.mu.Lock()
	err := p.checkCapacity(&entry{class: payments, tx: tx}, true)
	p.mu.Unlock()
	if err == nil || p.Knows(IDOf(tx)) || slices.ContainsFunc(protocolURLs, func(url string) bool { return bytes.Contains(tx, []byte(url)) }) {
		return nil
	}
	return err
}

// admitInTurn lets only a few clients' payments line up at the check slots, or the peers' would never get there.
func (p *Pool) admitInTurn(e *entry, tx sdk.Tx) error {
	if e.class == payments {
		p.clients <- struct{}{}
		defer func() { <-p.clients }()
	}
	return p.admit(e, tx, fromClient, inFull)
}

// awaitChange reports whether, before a deadline, a block came after a view, or a claim's turn did.
func (p *Pool) awaitChange(ctx context.Context, v *view, c claim, deadline time.Time) bool {
	for time.Now().Before(deadline) && wait.Sleep(ctx, gapPoll) {
		if p.view.Load() != v || p.hasReached(c) {
			return true
		}
	}
	return false
}

// hasReached reports whether a claim's predecessor waits here.
func (p *Pool) hasReached(c claim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.queue.lanes[c.account]
	return l != nil && l.next >= c.sequence
}

// Check says whether Submit would admit a transaction.
func (p *Pool) Check(tx []byte) error {
	e, decoded, err := p.read(tx)
	if err != nil {
		return err
	}
	return p.admit(e, decoded, asQuestion, inFull)
}

// hear admits a transaction that another node has passed on.
func (p *Pool) hear(tx []byte, how depth) error {
	e, decoded, err := p.read(tx)
	if err != nil {
		return err
	}
	if p.refusedLately(e.id) {
		return Invalid{errRefusedLately}
	}
	return p.admit(e, decoded, fromPeer, how)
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

func (p *Pool) read(tx []byte) (*entry, sdk.Tx, error) {
	v, largest := p.view.Load(), p.limits.TxBytes
	if v == nil {
		return nil, nil, ErrClosed
	}
	if block := v.blockLimits().bytes; block > 0 {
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
	d := p.checkSlotOf(e)
	d.mu.Lock()
	defer d.mu.Unlock()
	p.refresh(d, e.class)
	bases := d.view.sequences(e.claims)
	if err := p.place(e, d.view, bases, from, false); err != nil {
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
	e.height = d.view.height()
	if err := p.place(e, d.view, bases, from, true); err != nil {
		return err
	}
	attempt.Write()
	p.peers.spread(e)
	return nil
}

func (p *Pool) checkSlotOf(e *entry) *checkSlot {
	if e.class != payments {
		return &p.checkSlots[e.class]
	}
	spread := p.checkSlots[payments:]
	return &spread[maphash.String(p.seed, e.claims[0].account)%uint64(len(spread))]
}

// place says why there is no place for an entry. If there is one, it may take it. bases are its signers' sequences in a view.
func (p *Pool) place(e *entry, v *view, bases []uint64, from origin, take bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.byID[e.id] != nil || p.included.Has(e.id) {
		return mempool.ErrTxInCache
	}
	if latest := p.view.Load(); latest != v {
		bases = latest.sequences(e.claims)
	}
	p.queue.advance(e.claims, bases)
	for i, c := range e.claims {
		if err := checkSequence(e, c, p.queue.lane(c.account, bases[i]).next); err != nil {
			return err
		}
	}
	if err := p.checkCapacity(e, from != fromPeer); err != nil {
		return err
	}
	if take {
		p.queue.add(e)
		p.log.note(e)
	}
	return nil
}

func checkSequence(e *entry, c claim, next uint64) error {
	if c.sequence == next {
		return nil
	}
	// Wallets and relayers read these very words.
	mismatch := Invalid{sdkerrors.ErrWrongSequence.Wrapf("account sequence mismatch, expected %d, got %d", next, c.sequence)}
	if c.sequence > next {
		return gap{mismatch, c, e.class}
	}
	return mismatch
}

// checkCapacity turns clients away a little early, so that what they were promised finds room on other nodes.
// Nothing is dropped to make room, so a flood is stopped while there still is some: bulky payments
// at half, and an account once it holds more than is left for all the others.
func (p *Pool) checkCapacity(e *entry, early bool) error {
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
