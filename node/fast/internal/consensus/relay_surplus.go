package consensus

import (
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/threshold"
)

// A prevote for a block that has a quorum of them already changes nothing, and no commit will hold it. In a large set most
// come after the quorum. Those are neither verified nor passed on, unless the height then stays undecided, or their
// validator is seen to have cast another. So a stalled chain has every vote, and a double sign still comes to light.

const (
	// leastForSurplus is the smallest set in which that saves anything.
	leastForSurplus = 32
	// surplusTime is how long a height may stay undecided before the surplus is taken after all.
	surplusTime = time.Second
)

// prevotes are those of one round.
type prevotes struct {
	power   map[string]int64 // of those that were passed on, by block
	quorum  string           // the block that has one
	surplus map[int32]*vote  // by validator
	overdue bool
}

func (h *heard) prevotesOf(round int32) *prevotes {
	if h.prevotes[round] == nil {
		h.prevotes[round] = &prevotes{power: map[string]int64{}, surplus: map[int32]*vote{}}
	}
	return h.prevotes[round]
}

// tally takes a signed prevote that is passed on. It needs the lock.
func (r *relay) tally(v *vote) {
	if v.Type != cmtproto.PrevoteType || v.at.validators.Size() < leastForSurplus {
		return
	}
	round, block := v.at.prevotesOf(v.Round), v.BlockID.Key()
	if round.power[block] += v.validator().VotingPower; threshold.Quorum(round.power[block], v.at.validators.TotalVotingPower()) {
		round.quorum = block
	}
	if other := round.surplus[v.ValidatorIndex]; other != nil {
		delete(round.surplus, v.ValidatorIndex)
		r.checked = append(r.checked, other) // consensus makes evidence of the two, if they conflict
		wait.Ring(r.due)
	}
}

// setAside reports whether a vote is surplus, and keeps it if so. It needs the lock.
func (r *relay) setAside(v *vote) bool {
	round := v.at.prevotes[v.Round]
	if v.Type != cmtproto.PrevoteType || round == nil || round.quorum == "" || round.overdue || !v.at.certain.Load() {
		return false
	}
	isFirst := round.surplus[v.ValidatorIndex] == nil && v.at.votes[v.id()] == nil
	if !isFirst || v.BlockID.IsZero() || round.quorum != v.BlockID.Key() {
		return false
	}
	if round.surplus[v.ValidatorIndex] = v; len(round.surplus) == 1 {
		time.AfterFunc(surplusTime, func() { r.takeSurplus(v.Height, round) })
	}
	return true
}

func (r *relay) takeSurplus(height int64, round *prevotes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if height < r.height {
		return
	}
	for _, v := range round.surplus {
		r.gathered = append(r.gathered, v)
	}
	round.overdue = true
	clear(round.surplus)
	wait.Ring(r.unchecked)
}

// takeGathered leaves out the surplus.
func (r *relay) takeGathered() []*vote {
	r.mu.Lock()
	defer r.mu.Unlock()
	votes := slices.DeleteFunc(r.gathered, r.setAside)
	r.gathered = nil
	return votes
}
