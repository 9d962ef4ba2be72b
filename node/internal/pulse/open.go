package pulse

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/threshold"
)

// height has what its validators last said of it. A claim stays true of the moment at which it was signed, so a later pulse does not remove it.
type height struct {
	set       *cmttypes.ValidatorSet
	undecided map[string]claim // by name
}

type claim struct {
	signed int64     // by the validator's clock
	heard  time.Time // by our steady one
	power  int64
}

func (h *height) note(m *Pulse, by cmttypes.Address, now time.Time) {
	if h == nil || !m.Undecided {
		return
	}
	if _, member := h.set.GetByAddress(by); member != nil {
		h.undecided[string(m.Validator)] = claim{m.Time, now, member.VotingPower}
	}
}

// Open reports whether the chain had no block at a height at most so long ago. That is so if validators with a third of the power, without whom
// there is no quorum, have since said that they have helped to decide none. lead is how far their clocks are ahead of this node's.
func (p *Pulses) Open(at int64, within, lead time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	earliest := now.Add(lead - within).UnixNano()
	aThird := func(of *height) bool {
		if of == nil || len(of.undecided) == 0 {
			return false
		}
		var power int64
		for _, c := range of.undecided {
			// Its own time shows a pulse that lay in a socket or was replayed, and ours bounds one from a clock that is ahead.
			if c.signed > earliest && now.Sub(c.heard) < within {
				power += c.power
			}
		}
		return threshold.Veto(power, of.set.TotalVotingPower()) // bears no liar, which is G84
	}
	return aThird(p.heights[at-1]) || aThird(p.heights[at])
}
