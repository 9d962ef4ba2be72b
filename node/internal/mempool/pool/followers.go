package pool

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// mostFollowers keep the application's lock for about as long as a peer's run.
const mostFollowers = 32

// A follower is a client's transaction that has been read, and waits for its predecessor. It is checked in the same turn as that.
// If each of a busy account's had to be woken, and then to queue for a turn, that account would fall behind whenever there was a queue.
type follower struct {
	entry *entry
	tx    sdk.Tx
	// admitted may be read once done is closed.
	admitted bool
	done     chan struct{}
}

// withFollower adds to a [gap] what has been read of its transaction.
func (p *Pool) withFollower(err error, e *entry, tx sdk.Tx, from origin) error {
	g, early := errors.AsType[gap](err)
	if !early || p.app == nil || from != fromClient && from != afterGap || len(e.claims) != 1 || isBulky(e.tx) || !e.verified {
		return err
	}
	g.follower = &follower{entry: e, tx: tx, done: make(chan struct{})}
	return g
}

// follow lets a gap's transaction be admitted after its predecessor, until withdraw is called. That reports whether it was.
func (p *Pool) follow(g gap) (withdraw func() (admitted bool)) {
	f := g.follower
	p.mu.Lock()
	defer p.mu.Unlock()
	if f == nil || p.followers[g.claimed] != nil {
		return func() bool { return false }
	}
	p.followers[g.claimed] = f
	return func() bool {
		if p.takeFollower(g.claimed, f) != nil {
			return false
		}
		<-f.done
		return f.admitted
	}
}

// takeFollower takes any that has a claim, if only is nil.
func (p *Pool) takeFollower(c claim, only *follower) *follower {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := p.followers[c]
	if only != nil && f != only {
		return nil
	}
	delete(p.followers, c)
	return f
}

// followers are those that one turn has taken.
type followers []*follower

// check is called with a slot locked, once an entry has been filed.
func (taken *followers) check(p *Pool, d *checkSlot, e *entry) {
	for len(e.claims) == 1 && len(*taken) < mostFollowers {
		f := p.takeFollower(claim{e.claims[0].account, e.claims[0].sequence + 1}, nil)
		if f == nil {
			return
		}
		*taken, e = append(*taken, f), f.entry
		if f.admitted = p.checkIn(d, e, f.tx, afterGap) == nil; !f.admitted {
			return
		}
	}
}

// release comes after the turn. A client whose transaction was not admitted offers it again, and so learns why.
func (taken *followers) release(p *Pool) {
	for _, f := range *taken {
		if f.admitted {
			p.peers.spread(f.entry)
		}
		close(f.done)
	}
}
