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

// Open reports whether the chain had no block at a height at most so long ago. That is so if over two-thirds of the power have since said that they
// have helped to decide none. It bears liars with under a third. lead is how far the validators' clocks are ahead of this node's.
func (p *Pulses) Open(at int64, within, lead time.Duration) bool {
	return p.claimedBy(threshold.Quorum, at, within, lead)
}

// Stalled is [Pulses.Open] for a third of the power, which is all that is left to speak in many a stall. It bears no liar, so no answer may rest on it.
func (p *Pulses) Stalled(at int64, within, lead time.Duration) bool {
	return p.claimedBy(threshold.Veto, at, within, lead)
}

func (p *Pulses) claimedBy(enough func(power, total int64) bool, at int64, within, lead time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	earliest := now.Add(lead - within).UnixNano()
	undecided := func(of *height) bool {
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
		return enough(power, of.set.TotalVotingPower())
	}
	return undecided(p.heights[at-1]) || undecided(p.heights[at])
}
