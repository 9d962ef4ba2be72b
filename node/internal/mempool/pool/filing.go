package pool

import (
	"errors"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
)

// errItsTurn hands an early candidate back to whoever left it, since its check may be long.
var errItsTurn = errors.New("its predecessor has come")

// admit files a candidate, on the caller's goroutine, and then whatever was waiting for it.
func (p *Pool) admit(c *candidate) error {
	r := run{pool: p}
	defer r.end()
	var err error
	if c.vouched {
		err = r.file(c, p.view.Load())
	} else if err = p.refuseEarly(c); err == nil {
		err = r.checkInPerson(c)
	}
	if err == nil && c.from != asQuestion {
		p.spread()
	}
	return err
}

// spread tells the peers of what has been filed, in that order, whichever goroutines filed it.
func (p *Pool) spread() {
	p.spreading.Lock()
	defer p.spreading.Unlock()
	p.mu.Lock()
	entries := p.unspread
	p.unspread = nil
	p.mu.Unlock()
	for _, e := range entries {
		p.peers.spread(e)
	}
}

// A run is what one goroutine files in a row. A busy account's transactions come in any order,
// and it would fall behind if each had to be woken, and to wait for a core, before the next could be.
type run struct {
	pool *Pool
	// due were early, and their turn has come. ended were left with the pool, and have their verdicts.
	due, ended []*candidate
}

// end files what is due, and tells the peers and those who wait. The caller holds no lock.
func (r *run) end() {
	for i := 0; i < len(r.due); i++ {
		c, v := r.due[i], r.pool.view.Load()
		if c.verdict = errItsTurn; c.vouched && !mempool.HasExpired(c.tx, v.height()+1, v.ctx.BlockTime()) {
			c.verdict = r.file(c, v)
		}
		r.ended = append(r.ended, c)
	}
	if len(r.ended) > 0 {
		r.pool.spread()
	}
	for _, c := range r.ended {
		c.tell(c.verdict)
	}
}

// file takes a candidate that the application accepts, if there is a place for it.
func (r *run) file(c *candidate, v *view) error {
	p := r.pool
	c.look(v)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.refusePlace(c); err != nil || c.from == asQuestion {
		return err
	}
	c.local, c.height, c.checked = c.from != fromPeer, v.height(), v.height()
	p.queue.add(c.entry)
	p.unspread = append(p.unspread, c.entry)
	p.notify()
	if c.class == unordered {
		p.unordered.Add(c.tx)
	}
	for _, used := range c.claims {
		r.resume(claim{used.account, used.sequence + 1})
	}
	return nil
}

// refusePlace says, under the lock, why there is no place for a candidate.
func (p *Pool) refusePlace(c *candidate) error {
	if p.queue.byID[c.id] != nil || p.included.Has(c.id) {
		return mempool.ErrSeen
	}
	c.look(p.view.Load())
	p.queue.advance(c.claims, c.bases)
	for i, claimed := range c.claims {
		switch next := p.queue.next(claimed.account, c.bases[i]); {
		case claimed.sequence > next:
			return gap{expected: next, claimed: claimed, class: c.class}
		case claimed.sequence < next && c.from != fromPeer && p.isCopied(c.entry, claimed):
			return copies.ErrCopied
		case claimed.sequence < next:
			return Invalid{mismatch(next, claimed)}
		}
	}
	if err := p.queue.owed.refuse(c.fees, c.funds); err != nil {
		return Invalid{err}
	}
	c.heavy = c.seen.limits.isHeavy(c.entry)
	return p.checkCapacity(c.entry, c.from)
}

// refuseEarly spares the application a transaction that is a little way beyond others of its signer's.
func (p *Pool) refuseEarly(c *candidate) error {
	if len(c.claims) != 1 {
		return nil
	}
	c.look(p.view.Load())
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.queue.lanes[c.claims[0].account]; l != nil && len(l.entries) > 0 && p.isNearAhead(c.claims[0], l.next()) && c.bases[0] <= l.next() {
		return gap{expected: l.next(), claimed: c.claims[0], class: c.class}
	}
	return nil
}
