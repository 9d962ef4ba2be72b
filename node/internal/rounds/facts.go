package rounds

import (
	"bytes"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// end gathers what is known now for [Wait.End], and notes the reason if that gives up on the round.
func (r *Rounds) end(asked waiting, state *comet.RoundState) Ending {
	if asked.Height != state.Height || asked.Round != state.Round {
		return Ending{}
	}
	state = r.steadied(*state, asked.began)
	w := Wait{
		Step: asked.Step, Reached: state.Step, Round: asked.Round, Began: asked.began, Length: asked.Duration, Start: state.StartTime,
		Proposed: state.Proposal != nil, Doubt: r.timers.TimeoutPropose / 4, PrevotedNil: r.prevotedNil(state), OwnTurn: bytes.Equal(state.Validators.GetProposer().Address, r.self),
		OwnTurnNext: asked.Step == comet.RoundStepPrecommitWait && bytes.Equal(state.Validators.CopyIncrementProposerPriority(1).GetProposer().Address, r.self),
	}
	usual, demand := state.StartTime, 0.0
	if r.Demand != nil {
		demand = r.Demand()
	} else if r.Waiting != nil && state.Step == comet.RoundStepNewHeight && w.OwnTurn {
		usual = wait.Later(r.makingUp(state), r.afterChecks(asked))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.Due = r.pace.due(state.CommitTime, usual, demand); r.Demand != nil { // which may grow meanwhile
		w.Due = earlier(w.Due, time.Now().Add(r.pace.least()/4))
	}
	needed := r.isNeeded(state)
	w.Proposer, w.Until = r.proposersStanding(state, needed)
	w.Needed = needed && !w.Until.IsZero()
	w.Counted, w.Slack, w.Lost = r.afterLatePrecommits(asked, state), r.slack(), r.isLost(state)
	end := w.End()
	if r.gaveUp == "" && r.height == asked.Height && r.round == asked.Round && !end.At.After(time.Now()) {
		r.gaveUp = end.Why
	}
	return end
}

// afterChecks has a standard proposer go on checking for a moment, if its last block has left little of the pause for that. The next
// would otherwise be small, and the one after it longer still. See journal/checks-by-precedent.md.
func (r *Rounds) afterChecks(w waiting) time.Time {
	const longest, poll = 250 * time.Millisecond, 5 * time.Millisecond
	if !r.Checking() {
		return time.Time{}
	}
	return earlier(time.Now().Add(poll), w.began.Add(longest))
}

// steadied puts CometBFT's times on the steady clock. They go by the wall clock, so if that is set back they lie in
// the future. But the commit came before the wait began, and the pause after it is no longer than timeout_commit.
func (r *Rounds) steadied(state comet.RoundState, began time.Time) *comet.RoundState {
	now := time.Now()
	state.CommitTime = earlier(now.Add(state.CommitTime.Sub(now)), began)
	state.StartTime = earlier(now.Add(state.StartTime.Sub(now)), began.Add(r.timers.TimeoutCommit))
	return &state
}

// afterLatePrecommits leaves distant validators that have been voting time to get into the last commit, since they are jailed for those that leave them out.
func (r *Rounds) afterLatePrecommits(w waiting, state *comet.RoundState) time.Time {
	const toCome, toBeCounted = 4, 16 // parts of timeout_commit
	cast := state.LastCommit.BitArray()
	for index := range cast.Size() {
		validator := state.LastValidators.Validators[index]
		_, votes := r.votes[string(validator.Address)]
		if votes && !cast.GetIndex(index) && state.Validators.HasAddress(validator.Address) &&
			!handoff.Negligible(validator.VotingPower, state.LastValidators.TotalVotingPower()) {
			return wait.Later(state.CommitTime.Add(r.timers.TimeoutCommit/toCome), w.began.Add(r.timers.TimeoutCommit/toBeCounted))
		}
	}
	return w.began
}

func (r *Rounds) prevotedNil(state *comet.RoundState) bool {
	index, _ := state.Validators.GetByAddress(r.self)
	return index >= 0 && state.Votes.Prevotes(state.Round).BitArrayByBlockID(cmttypes.BlockID{}).GetIndex(int(index))
}
