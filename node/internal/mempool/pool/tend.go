package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	storetypes "cosmossdk.io/store/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/node/internal/mempool"
)

const (
	// A transaction is passed over if this many blocks have come since it did. The oldest such are
	// offered to the peers again, and the very oldest are checked again.
	passedOver   = 3
	sweepLimit   = 2000
	recheckLimit = 100
)

// Tend does what is due after each block, until ctx ends.
func (p *Pool) Tend(ctx context.Context) {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	if p.app != nil {
		ahead.Go(func() { p.verifyAhead(ctx, p.foreseen) })
		ahead.Go(func() { p.verifyAhead(ctx, p.executing) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.committed:
			p.tend()
		}
	}
}

// catchUp drops what has lost its sequence to a transaction that was never here, so that a proposal need not
// look up each of its thousands of accounts. If a module has moved a sequence, [Pool.settle] or [Pool.Vet] finds out.
// It also files what was waiting for such a transaction.
func (p *Pool) catchUp() {
	p.settle()
	r := run{pool: p}
	defer r.end()
	p.catchingUp.Lock()
	defer p.catchingUp.Unlock()
	p.mu.Lock()
	unmet, v := p.unmet, p.view.Load()
	p.unmet = nil
	p.mu.Unlock()
	for _, tx := range unmet {
		if claims := p.ledger.claimsIn(tx); r.noteUnmet(claims) {
			p.advance(v, claims)
		}
	}
}

// noteUnmet resumes those to whom a transaction's claims matter, and reports whether they may to some entry.
func (r *run) noteUnmet(claims []claim) (hasLane bool) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	for _, c := range claims {
		r.resume(c)
		r.resume(claim{c.account, c.sequence + 1})
		hasLane = hasLane || r.pool.queue.lanes[c.account] != nil
	}
	return hasLane
}

func (p *Pool) advance(v *view, claims []claim) {
	bases := v.sequences(claims)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.advance(claims, bases)
}

func (p *Pool) tend() {
	p.settle()
	p.refused.Clear()
	p.refusals.Store(0)
	p.mu.Lock()
	p.queue.tidy()
	p.mu.Unlock()
	p.peers.retry()
	p.catchUp()
	for c := range payments {
		d := p.slotOf(c, "")
		unlock := p.lock(d)
		p.refresh(d, c)
		unlock()
	}
	p.sweep(p.view.Load())
	p.recheckAll()
}

// refresh moves a check slot, which is locked, on to the latest block. Relays and heartbeats make each
// other redundant, and expire, so those that still wait are checked again at once, in order. Payments are not.
func (p *Pool) refresh(d *checkSlot, c class) {
	v := p.view.Load()
	if d.view == v {
		return
	}
	p.settle()
	d.view, d.branch, d.sequenced = v, v.branch(), map[uint64]bool{}
	if p.app != nil && c != heartbeats {
		p.recheck(d, p.oldest(protocolTxs, -1)...)
		p.recheck(d, p.oldest(unordered, -1)...)
		return
	} else if c == payments {
		return
	}
	for _, e := range p.oldest(c, -1) {
		if p.stillWaits(v, e) {
			p.evictIf(v.recheck(d.branch, e), e)
		}
	}
}

// sweep sees to what blocks have passed over: the proposers may lack it, or know better.
func (p *Pool) sweep(v *view) {
	var passed []*entry
	rechecks := 0
	for c := range classes {
		for _, e := range p.oldest(c, sweepLimit) {
			if v.height()-e.height < passedOver {
				break
			}
			if !p.stillWaits(v, e) {
				continue
			}
			if !p.fitsABlock(v, e) || mempool.HasExpired(e.tx, v.height()+1, v.ctx.BlockTime()) {
				p.evict(e)
				continue
			}
			if !p.rechecksEach(c) && rechecks < recheckLimit && p.isFirst(e) {
				rechecks++
				p.recheckFirst(v, e)
			}
			if (v.height()-e.height)%passedOver == 0 {
				passed = append(passed, e)
			}
		}
	}
	slices.SortFunc(passed, byArrival)
	p.peers.remind(passed)
}

// rechecksEach reports whether all of a class is checked again after every block.
func (p *Pool) rechecksEach(c class) bool {
	return p.rechecks || c == heartbeats || p.app == nil && c != payments
}

// recheckFirst is for an entry that needs no other to run before it. What the application orders in its own way may.
func (p *Pool) recheckFirst(v *view, e *entry) {
	if e.opaque || p.stillAdmits(v, e) {
		return
	}
	if p.app != nil {
		defer p.lock(p.checkSlotOf(e))()
	}
	p.evictIf(v.recheck(v.branch(), e), e)
}

// dropExpired takes out of a proposal, and of the pool, what has expired by its block, with all that follows it. The first would keep
// its sequence. So the others would fail out of their turn, and have a code in this block's results though a later one may run them.
func (p *Pool) dropExpired(proposal [][]byte, height int64, blockTime time.Time) [][]byte {
	hasExpired := func(tx []byte) bool { return mempool.HasExpired(tx, height, blockTime) }
	if !slices.ContainsFunc(proposal, hasExpired) {
		return proposal
	}
	return slices.DeleteFunc(proposal, func(tx []byte) bool {
		id := IDOf(tx)
		if e := p.get(id); e != nil && hasExpired(tx) {
			p.evict(e)
		}
		return p.get(id) == nil
	})
}

// fitsABlock is false once governance has lowered the chain's limits, or the set has grown, too far for an entry.
func (p *Pool) fitsABlock(v *view, e *entry) bool {
	gas := v.limits.gas
	return len(e.tx) <= p.largestTx(v) && (gas <= 0 || e.gas <= uint64(gas))
}

// Vet checks a proposal in full and in order, on one branch, as its check slots have not: each knows nothing of the fees
// that the others have charged. It drops what fails, here and from the pool, with all that follows it.
// The caller has the application's lock, if there is one.
func (p *Pool) Vet(proposal [][]byte, blockTime time.Time) [][]byte {
	v := p.view.Load()
	if v == nil {
		return proposal
	}
	v = v.dated(blockTime) // a deadline may have passed since the last block
	branch := v.branch()
	return slices.DeleteFunc(proposal, func(tx []byte) bool {
		e := p.get(IDOf(tx))
		if e == nil || !p.stillWaits(v, e) { // a check takes the sequence for granted
			return true
		}
		_, decoded, err := v.read(incoming{id: e.id, tx: tx}, func() {})
		var attempt storetypes.CacheMultiStore
		if err == nil {
			attempt, err = v.try(branch, e, decoded, inFull)
		}
		if err != nil {
			p.evict(e)
			return true
		}
		attempt.Write()
		return false
	})
}

func (p *Pool) oldest(c class, limit int) []*entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queue.oldest(c, limit)
}

// stillWaits drops an entry if another transaction has used its sequence.
func (p *Pool) stillWaits(v *view, e *entry) bool {
	p.advance(v, e.claims)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !e.gone
}

func (p *Pool) isFirst(e *entry) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queue.isFirst(e)
}

// evictIf takes a panic for no verdict: the state that was read may have been pruned meanwhile.
func (p *Pool) evictIf(err error, e *entry) {
	if err != nil && !errors.Is(err, sdkerrors.ErrPanic) {
		p.evict(e)
	}
}

func (p *Pool) evict(e *entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.remove(e)
}
