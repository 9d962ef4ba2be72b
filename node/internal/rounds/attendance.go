package rounds

import (
	"bytes"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/pulse"
	"example.org/changeover/node/internal/threshold"
)

// A Standing is what a validator's own signatures say of its chances as a proposer. Nobody else has a say.
type Standing int

// The first gets its whole time, the next two a part, and the rest none.
const (
	Present  Standing = iota
	Doubtful          // has missed one height, or has just joined the set, or its pulse has stopped since its last vote was due
	Behind            // pulses, and has executed neither of the last two blocks
	Absent            // has missed two heights, or a round since it joined
	Offender          // has signed twice
	Silent            // has broken its promise of a pulse, and has missed a vote or never cast one
)

type lastVote struct {
	height int64
	seen   time.Time
}

// Saw takes a vote that has been verified, even one that came too late for consensus.
func (r *Rounds) Saw(vote *cmttypes.Vote) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if voter := string(vote.ValidatorAddress); vote.Height >= r.votes[voter].height {
		r.votes[voter] = lastVote{vote.Height, time.Now()}
	}
	if vote.BlockID.IsZero() || vote.Height < r.height { // a timely vote for a block shortens no wait
		wait.Ring(r.news)
	}
}

// proposersStanding also goes by how far the proposer has come. One block behind is no fault: a third of the power is always
// slower than the quorum, and its pulses are older than the last commit. See journal/why-rounds-end.md.
func (r *Rounds) proposersStanding(state *comet.RoundState, needed bool) (Standing, time.Time) {
	proposer := state.Validators.GetProposer().Address
	life, voted := r.pulses(proposer), r.votes[string(proposer)].height
	behind, steady := state.Height-max(life.Height, voted), life.Promised && life.Height > 0
	if missed := pulse.LeastSilence; steady && behind > 0 && !needed { // a proposer that hung is missed as soon, however uneven its pulses were
		if voted == 0 { // as at a handoff, where nothing else speaks for it
			missed /= 2
		}
		life.Until = earlier(life.Until, life.Heard.Add(max(missed, r.timers.TimeoutPropose/8)))
	}
	is, until := r.standing(proposer, life, state)
	switch {
	case state.Proposal != nil && is != Offender:
		is = Present
	case steady && !until.IsZero() && behind > 1:
		is = Behind
	}
	return is, until
}

// standing also returns when that will have changed unless a pulse comes, or zero.
// A vote outranks a missing pulse, so a validator that makes none, or whose pulses are withheld, is judged by its votes.
func (r *Rounds) standing(validator cmttypes.Address, life pulse.Life, state *comet.RoundState) (is Standing, until time.Time) {
	vote := r.votes[string(validator)]
	stopped := life.Promised && !vote.seen.After(life.Until)
	voted := func(height int64) bool { return vote.height >= max(1, height) }
	switch {
	case bytes.Equal(validator, r.self):
	case r.offenders.Has(string(validator)):
		is = Offender
	case time.Now().Before(life.Until):
		until = life.Until
	case stopped && (voted(state.Height) || voted(state.Height-1) && state.Round == 0):
		is = Doubtful
	case stopped:
		is = Silent
	case voted(state.Height - 1), state.Height == r.first:
	case !state.LastValidators.HasAddress(validator):
		if is = Doubtful; state.Round > 0 {
			is = Absent
		}
	case state.Height == r.first+1: // this node has heard too little to judge
	case voted(state.Height - 2):
		is = Doubtful
	default:
		is = Absent
	}
	return is, until
}

// isLost reports whether a round can decide no block, since a third of the power has voted for none, or is silent.
//
// Nodes differ on whether a late proposer is worth waiting for. Those that wait on would hold up the rest, and then the split
// votes would be waited out twice. Nobody can end a wait this way who could not also withhold the quorum.
func (r *Rounds) isLost(state *comet.RoundState) bool {
	return slices.ContainsFunc([]*cmttypes.VoteSet{state.Votes.Prevotes(state.Round), state.Votes.Precommits(state.Round)}, func(votes *cmttypes.VoteSet) bool {
		against := votes.BitArrayByBlockID(cmttypes.BlockID{})
		return against != nil && r.vetoWithTheSilent(against.GetIndex, votes, state)
	})
}

// isNeeded reports whether a quorum needs the proposer's vote, now that others are silent. To give up on its block would then only add a round.
func (r *Rounds) isNeeded(state *comet.RoundState) bool {
	proposer, _ := state.Validators.GetByAddress(state.Validators.GetProposer().Address)
	prevotes := state.Votes.Prevotes(state.Round)
	return prevotes.GetByIndex(proposer) == nil && r.vetoWithTheSilent(func(index int) bool { return index == int(proposer) }, prevotes, state)
}

// vetoWithTheSilent reports whether some validators have a third of the power, together with the silent that have cast none of the votes.
func (r *Rounds) vetoWithTheSilent(some func(index int) bool, votes *cmttypes.VoteSet, state *comet.RoundState) bool {
	cast, power := votes.BitArray(), int64(0)
	for index, validator := range state.Validators.Validators {
		if is, _ := r.standing(validator.Address, r.pulses(validator.Address), state); some(index) || is == Silent && !cast.GetIndex(index) {
			power += validator.VotingPower
		}
	}
	return threshold.Veto(power, state.Validators.TotalVotingPower()) // bears no liar, who can only cost the round, or lengthen one wait
}
