package pool

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// A follower is a client's transaction that is [ready], but waits for its predecessor. It is checked in the same turn as that.
// If each of a busy account's had to be woken, and then to queue for a turn, that account would fall behind whenever there was a queue.

// mostFollowers bounds how far they prolong a turn.
const mostFollowers = 32

// withFollower adds to a [gap] what has been read of its transaction.
func (p *Pool) withFollower(err error, e *entry, tx sdk.Tx, from origin) error {
	g, early := errors.AsType[gap](err)
	if !early {
		return err
	}
	if g.follower = p.readyOf(e, tx, from); g.follower != nil {
		g.follower.from = afterGap
	}
	return g
}

// follow lets a gap's transaction be admitted after its predecessor, until withdraw is called. That reports whether it was.
// If it was refused, its client offers it again, and so learns why.
func (p *Pool) follow(g gap) (withdraw func() (admitted bool)) {
	f := g.follower
	if f == nil {
		return func() bool { return false }
	}
	_, hasRival := p.followers.LoadOrStore(g.claimed, f)
	return func() bool {
		if hasRival || p.followers.CompareAndDelete(g.claimed, f) {
			return false
		}
		<-f.done
		return f.verdict == nil
	}
}

// followerOf takes that of an entry, which must then be checked. It returns nil if there is none.
func (p *Pool) followerOf(e *entry) *ready {
	if len(e.claims) != 1 {
		return nil
	}
	taken, _ := p.followers.LoadAndDelete(claim{e.claims[0].account, e.claims[0].sequence + 1})
	f, _ := taken.(*ready)
	return f
}
