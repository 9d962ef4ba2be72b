package pool

import (
	"context"
	"math"
)

// Standing is what the chain says of how long nodes will be there. An era is the time of the sets
// that one changeover brings in. A node that is in none of them is of era 0.
type Standing struct {
	// Era is this node's, and Lasting the earliest whose nodes are not about to go.
	Era, Lasting uint64
}

// anyEra is that of a holder which must do, whatever is asked.
const anyEra = math.MaxUint64

// Lasts reports whether this node will outlive the old set.
func (s Standing) Lasts() bool { return s.Era >= s.Lasting }

// custody is what is known of who else holds a transaction. The pool's lock guards it.
type custody struct {
	shared  bool
	era     uint64        // the latest of any holder
	changed chan struct{} // nil unless a client waits
}

// safe reports whether the transaction would outlive this node, and would outlive the old set.
func (c *custody) safe(s Standing) bool { return c.shared && max(c.era, s.Era) >= s.Lasting }

func (c *custody) wake() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// AwaitShared reports whether, before ctx ends, a transaction is safe or has left the pool.
func (p *Pool) AwaitShared(ctx context.Context, id ID) bool {
	for {
		p.mu.Lock()
		e := p.queue.byID[id]
		if safe := e == nil || e.safe(p.standing); safe || ctx.Err() != nil {
			p.mu.Unlock()
			return safe
		}
		if e.changed == nil {
			e.changed = make(chan struct{})
		}
		changed := e.changed
		p.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// shared notes that a node of an era holds these. If this node will not last, it returns those that are newly safe.
func (p *Pool) shared(era uint64, ids ...ID) (secured []*entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		e := p.queue.byID[id]
		if e == nil {
			continue
		}
		was := e.safe(p.standing)
		e.shared, e.era = true, max(e.era, era)
		e.wake()
		if !was && !p.standing.Lasts() && e.safe(p.standing) {
			secured = append(secured, e)
		}
	}
	return secured
}

// unsafe returns an entry if it waits here, and is not yet safe.
func (p *Pool) unsafe(id ID) *entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e := p.queue.byID[id]; e != nil && !e.safe(p.standing) {
		return e
	}
	return nil
}
