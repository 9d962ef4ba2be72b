package rounds

import (
	"bytes"
	"maps"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/threshold"
)

// presence is what a validator's own signatures say of its chances as a proposer. Nobody else has a say.
type presence int

const (
	present presence = iota
	// doubtful has missed one height, or has just joined the set, or its pulse has stopped since its last vote was due.
	doubtful
	// absent has missed two heights, or a round since it joined. An offender counts as absent too, and so does a proposer that is far behind.
	absent
	// silent has broken its promise of a pulse, and has missed a vote or never cast one.
	silent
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

func (r *Rounds) forgetVotes() {
	maps.DeleteFunc(r.votes, func(_ string, vote lastVote) bool { return vote.height < r.height-2 })
}

// presence also returns when that will have changed unless a pulse comes, or zero.
// A vote outranks a missing pulse, so a validator that makes none, or whose pulses are withheld, is judged by its votes.
func (r *Rounds) presence(validator cmttypes.Address, state *comet.RoundState) (is presence, until time.Time) {
	life, vote := r.pulses(validator), r.votes[string(validator)]
	stopped := life.Promised && !vote.seen.After(life.Until)
	voted := func(height int64) bool { return vote.height >= max(1, height) }
	switch {
	case bytes.Equal(validator, r.self):
	case r.offenders.has(validator):
		is = absent
	case time.Now().Before(life.Until):
		until = life.Until
	case stopped && (voted(state.Height) || voted(state.Height-1) && state.Round == 0):
		is = doubtful
	case stopped:
		is = silent
	case voted(state.Height - 1), state.Height == r.first:
	case !state.LastValidators.HasAddress(validator):
		if is = doubtful; state.Round > 0 {
			is = absent
		}
	case state.Height == r.first+1: // this node has heard too little to judge
	case voted(state.Height - 2):
		is = doubtful
	default:
		is = absent
	}
	return is, until
}

// isLost reports whether a round can decide no block, since a third of the power has voted for none, or is silent.
//
// Nodes differ on whether a late proposer is worth waiting for. Those that wait on would hold up the rest, and then the split
// votes would be waited out twice. Nobody can end a wait this way who could not also withhold the quorum.
func (r *Rounds) isLost(state *comet.RoundState) bool {
	for _, votes := range []*cmttypes.VoteSet{state.Votes.Prevotes(state.Round), state.Votes.Precommits(state.Round)} {
		against, cast, power := votes.BitArrayByBlockID(cmttypes.BlockID{}), votes.BitArray(), int64(0)
		for index := range against.Size() {
			if validator := state.Validators.Validators[index]; against.GetIndex(index) || !cast.GetIndex(index) && r.isSilent(validator.Address, state) {
				power += validator.VotingPower
			}
		}
		if threshold.Veto(power, state.Validators.TotalVotingPower()) { // bears no liar, who can only cost the round
			return true
		}
	}
	return false
}

func (r *Rounds) isSilent(validator cmttypes.Address, state *comet.RoundState) bool {
	is, _ := r.presence(validator, state)
	return is == silent
}

// lacksPrecommits reports whether the last commit lacks that of a validator that has been voting, and stays in the set.
func (r *Rounds) lacksPrecommits(state *comet.RoundState) bool {
	cast := state.LastCommit.BitArray()
	for index := range cast.Size() {
		validator := state.LastValidators.Validators[index]
		if handoff.Negligible(validator.VotingPower, state.LastValidators.TotalVotingPower()) {
			continue
		}
		if _, votes := r.votes[string(validator.Address)]; votes && !cast.GetIndex(index) && state.Validators.HasAddress(validator.Address) {
			return true
		}
	}
	return false
}
