package pulse

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// height has what its validators last said of it. A claim stays true of the moment at which it was signed, so a later pulse does not remove it.
type height struct {
	set                   *cmttypes.ValidatorSet
	undecided, unexecuted map[string]claim // by name
}

type claim struct {
	signed int64     // by the validator's clock
	heard  time.Time // by our steady one
}

func (h *height) note(m *Pulse, now time.Time) {
	if h != nil && m.Undecided {
		h.undecided[string(m.Validator)] = claim{m.Time, now}
	}
	if h != nil && (m.Undecided || m.Executing) {
		h.unexecuted[string(m.Validator)] = claim{m.Time, now}
	}
}

// Open reports whether no block of a height was vouched for, anywhere, at most so long ago. lead is how far the validators' clocks are ahead of this node's.
//
// There is no quorum without a third of the power. So that is true if a third has since said that it has helped to decide no such block. It is also true
// if a third has said that it has not executed one, and so signed no outcome, provided that those are a third of the next set too, which could vouch by its header.
func (p *Pulses) Open(at int64, within, lead time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	earliest := now.Add(lead - within).UnixNano()
	aThird := func(claims map[string]claim, of *height) bool {
		if len(claims) == 0 || of == nil {
			return false
		}
		var power int64
		for _, validator := range of.set.Validators {
			// Its own time shows a pulse that lay in a socket or was replayed, and ours bounds one from a clock that is ahead.
			if c := claims[nameOf(validator.Address)]; c.signed > earliest && now.Sub(c.heard) < within {
				power += validator.VotingPower
			}
		}
		return 3*power >= of.set.TotalVotingPower()
	}
	for said := at - 1; said <= at; said++ {
		if h := p.heights[said]; h != nil && (aThird(h.undecided, h) || aThird(h.unexecuted, h) && aThird(h.unexecuted, p.heights[said+1])) {
			return true
		}
	}
	return false
}
