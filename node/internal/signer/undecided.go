package signer

import (
	"maps"
	"time"
)

// lateAfter is how long after the pause between blocks a validator begins to say that the next is undecided.
// Its calls are then with every node before that node's last block is too old to go by.
const lateAfter = time.Second

// undecidedCalls is what the validators of a height have said of it: each one's last call that it was undecided.
// A call stays true of the moment at which it was signed, so a later one that says otherwise does not remove it.
type undecidedCalls struct {
	height, totalPower int64
	calls              map[address]undecidedCall
}

type undecidedCall struct {
	power  int64
	signed int64     // by the validator's clock
	heard  time.Time // by our steady one
}

// vouches reports whether the validator can say that it has helped to decide no block at its height.
// Whoever has helped to is locked on that block for good, unless it has lost its data.
func (j *policy) vouches(v view) bool {
	return v.Late && !v.Locked && j.votes(v) && j.standing != doubting && j.reach.Proven < v.Height && !j.shownLately(v.Height) && !j.lostStateLately(v.Height)
}

// noteUndecided never changes what it has published, so that queries need not wait for the guard's lock.
func (g *Guard) noteUndecided(v view) {
	callers := g.policy.probeTable.who(undecided, time.Time{}, g.policy.age)
	noted := undecidedCalls{v.Height, totalPower(v), map[address]undecidedCall{}}
	if before := g.undecided.Load(); before != nil && before.height == v.Height {
		maps.Copy(noted.calls, before.calls)
	}
	for _, validator := range v.Validators {
		from := address(validator.Address)
		if c := callers[from]; c.Height == v.Height && c.Time > noted.calls[from].signed {
			noted.calls[from] = undecidedCall{validator.VotingPower, c.Time, v.Now}
		}
	}
	if len(noted.calls) > 0 {
		g.undecided.Store(&noted)
	}
}

// Undecided reports whether the chain had no block at a height at most so long ago. That is so if validators with a third of
// the power, without whom there is no quorum, have said so since. lead is how far their clocks are ahead of this node's.
func (g *Guard) Undecided(height int64, within, lead time.Duration) bool {
	noted := g.undecided.Load()
	if noted == nil || noted.height > height {
		return false
	}
	var power int64
	earliest := time.Now().Add(lead - within).UnixNano()
	for _, c := range noted.calls {
		// Its own time shows a call that lay in a socket or was replayed, and ours bounds one from a clock that is ahead.
		if c.signed > earliest && time.Since(c.heard) < within {
			power += c.power
		}
	}
	return 3*power >= noted.totalPower
}
