package pool

import (
	"context"
	"errors"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool"
)

const (
	// overtaken is as long as a gap lasts that comes only of transactions passing each other, on their ways through different nodes.
	overtaken = 200 * time.Millisecond
	// gapLife is how long a peer's transaction waits for its predecessor, while blocks come.
	gapLife = 10 * time.Second
	// A candidate takes candidateBytes besides its transaction, and decodedFactor times that if it has been decoded.
	candidateBytes, decodedFactor = 512, 10
)

// A lobby bounds what one peer has left with the pool. None of that is passed on, or takes any room but this. It is under the pool's lock.
type lobby struct {
	bytes, capacity int
	life            time.Duration // of what is parked
	closed          bool
}

// count does nothing for a client, whose requests the front end bounds.
func (l *lobby) count(c *candidate, times int) {
	if l == nil {
		return
	}
	size := len(c.tx)
	if c.whole != nil {
		size *= decodedFactor
	}
	l.bytes += times * (size + candidateBytes)
}

// isBusyWith reports whether the application is working through a line, and a lobby holds more than so much.
func (p *Pool) isBusyWith(l *lobby, bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.served > 0 && l.bytes > bytes
}

// park leaves a candidate with the pool until the turn of one of its claims, unless its lobby has no room.
// Whoever files the predecessor then files it too, or puts it in line for the ante handler.
func (p *Pool) park(c *candidate, awaits claim) (parked bool) {
	r := run{pool: p}
	defer r.end()
	if c.awaits = awaits; !c.mayQueue {
		c.whole = nil // it will be read again
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := c.lobby; l != nil {
		if p.unpark(awaits, func(rival *candidate) bool { return rival.lobby == l }); l.closed || l.bytes > l.capacity {
			return false
		}
	}
	p.early[awaits] = append(p.early[awaits], c)
	c.lobby.count(c, 1)
	c.look(p.view.Load())
	if base := c.bases[slices.Index(c.claims, awaits)]; awaits.sequence <= p.queue.next(awaits.account, base) { // since it was refused
		r.resume(awaits)
	} else if !p.watched {
		p.watched = true
		time.AfterFunc(overtaken, p.watchGaps)
	}
	return true
}

// unpark takes some of those that await a claim's turn, under the lock.
func (p *Pool) unpark(awaited claim, which func(*candidate) bool) (taken []*candidate) {
	waiting := p.early[awaited]
	if len(waiting) == 0 {
		return nil
	}
	p.early[awaited] = slices.DeleteFunc(waiting, func(c *candidate) bool {
		if !which(c) {
			return false
		}
		taken = append(taken, c)
		c.lobby.count(c, -1)
		return true
	})
	if len(taken) == len(waiting) {
		delete(p.early, awaited)
	}
	return taken
}

// resume is called under the lock, when a claim's turn has come or gone.
func (r *run) resume(awaited claim) {
	for _, c := range r.pool.unpark(awaited, func(*candidate) bool { return true }) {
		if !c.vouched && c.mayQueue {
			r.pool.join(c)
		} else {
			r.due = append(r.due, c)
		}
	}
}

// watchGaps has the peers asked for what they have left out, while a gap lasts. It drops what they have left for too long.
func (p *Pool) watchGaps() {
	lacks, now, lastBlock := false, time.Now(), p.view.Load().since
	isStale := func(c *candidate) bool { return c.lobby != nil && lastBlock.Sub(c.rank) > c.lobby.life }
	p.mu.Lock()
	for awaited, waiting := range p.early {
		c := waiting[0]
		if isDue := now.Sub(c.rank) >= overtaken && now.Sub(c.lacked) >= answerTime; isDue && p.early[claim{awaited.account, awaited.sequence - 1}] == nil {
			c.lacked, lacks = now, true
		}
		if slices.ContainsFunc(waiting, isStale) {
			p.unpark(awaited, isStale)
		}
	}
	if p.watched = len(p.early) > 0; p.watched {
		time.AfterFunc(overtaken, p.watchGaps)
	}
	if p.mu.Unlock(); lacks {
		p.peers.lack()
	}
}

// leave has a client wait for the verdict on a candidate that put leaves with the pool. If its time ends first, that is withdrawn.
func (p *Pool) leave(ctx context.Context, c *candidate, late <-chan time.Time, put func()) (withdrawn bool, _ error) {
	verdict := make(chan error, 1)
	c.tell = func(err error) { verdict <- err }
	put()
	select {
	case err := <-verdict:
		return false, err
	case <-late:
	case <-ctx.Done():
	}
	isIt := func(other *candidate) bool { return other == c }
	p.mu.Lock()
	withdrawn = p.unpark(c.awaits, isIt) != nil || c.slot != nil && c.slot.dequeue(isIt)
	if p.mu.Unlock(); withdrawn {
		return true, nil
	}
	return false, <-verdict // which is on its way
}

// dismiss drops all that a peer has left.
func (p *Pool) dismiss(l *lobby) {
	isIts := func(c *candidate) bool { return c.lobby == l }
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.closed = true; l.bytes == 0 {
		return
	}
	for awaited := range p.early {
		p.unpark(awaited, isIts)
	}
	for i := range p.checkSlots {
		p.checkSlots[i].dequeue(isIts)
	}
}

// awaitTurn has a client wait for its transaction's predecessors. refusal is a [gap].
func (p *Pool) awaitTurn(ctx context.Context, c *candidate, refusal error, offer *mempool.Offer) error {
	in, deadline := incoming{id: c.id, tx: c.tx}, offer.Since.Add(mempool.LongestWait)
	for {
		g, early := errors.AsType[gap](refusal)
		switch isOver := !time.Now().Before(deadline); {
		case !early || isOver && p.isNever(g, c.seen, offer.Since):
			return refusal
		case isOver || ctx.Err() != nil || !offer.Patient || p.hasPredecessor(offer.Rest, g.claimed):
			return mempool.ErrAhead
		case c.from == fromClient:
			c.from = afterGap
		}
		withdrawn, verdict := p.leave(ctx, c, time.After(time.Until(deadline)), func() {
			if p.park(c, g.claimed); offer.StepAside != nil {
				offer.StepAside()
			}
		})
		if !withdrawn && !errors.Is(verdict, errItsTurn) {
			refusal = verdict
		} else if ctx.Err() != nil {
			return mempool.ErrAhead
		} else if c, refusal = p.prepare(in, c.from, inFull); refusal == nil { // also once its time is up, to learn what is expected
			c.rank, refusal = offer.Since, p.admit(c)
		}
	}
}

// hasPredecessor reports whether the rest of a batch has a transaction that must come before a claim. No wait would bring that one.
func (p *Pool) hasPredecessor(rest cmttypes.Txs, of claim) bool {
	precedes := func(c claim) bool { return c.account == of.account && c.sequence < of.sequence }
	return slices.ContainsFunc(rest, func(tx cmttypes.Tx) bool { return slices.ContainsFunc(p.ledger.claimsIn(tx), precedes) })
}

// isNever reports whether a view shows that a missing predecessor is not merely late, so that a refusal may name the sequence.
func (p *Pool) isNever(g gap, v *view, asked time.Time) bool {
	return v.wellAfter(asked) && !p.mayBeHeldUp(g)
}

// wellAfter reports whether a view's block came gapWait after a moment, and was not made before it:
// to a node that was cut off, old blocks come late.
func (v *view) wellAfter(asked time.Time) bool {
	return v.since.Sub(asked) > gapWait && v.ctx.BlockTime().After(asked)
}

// mayBeHeldUp reports whether overload could explain a missing predecessor: the peers have yet to bring it, or it waits for room.
func (p *Pool) mayBeHeldUp(g gap) bool {
	return p.peers.backlogged() || g.class == payments && p.isHalfFull()
}
