package rounds

import (
	"bytes"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/threshold"
)

const (
	// firstRounds are left as soon as they are lost. CometBFT's timeouts grow with the round, so validators that reject each other's blocks must
	// not run through any more: the first wait after their repair would outlast the halt. Their proposers are present, so the others' rounds may still be.
	firstRounds = 8
	// neededPatience is how many timeouts a live proposer gets if no round could end without it.
	neededPatience = 4
)

// end says when a wait should end, for all that is known now.
func (r *Rounds) end(w waiting, state *comet.RoundState) ending {
	if w.Height != state.Height || w.Round != state.Round {
		return ending{}
	}
	state = r.steadied(*state, w.began)
	var demand float64
	proposer, usual := state.Validators.GetProposer().Address, state.StartTime
	if r.Demand != nil {
		demand = r.Demand()
	} else if r.Waiting != nil && state.Step == comet.RoundStepNewHeight && bytes.Equal(proposer, r.self) {
		usual = later(r.makingUp(state), r.afterChecks(w))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	is, until := r.presence(proposer, state)
	due, at := r.pace.due(state.CommitTime, usual, demand), w.began.Add(w.Duration)
	pulsing := !until.IsZero()
	switch outrun, again := r.outruns(state.Validators.GetProposer(), state, due); {
	case state.Proposal != nil && !r.offenders.has(proposer):
		is = present
	case outrun:
		is = max(is, absent)
	case !again.IsZero():
		until = earlier(again, until)
	}
	lost := (w.Round < firstRounds || is != present) && r.isLost(state)
	if r.Demand != nil { // which may grow meanwhile
		due = earlier(due, time.Now().Add(r.pace.least()/4))
	}

	switch {
	case w.Step == comet.RoundStepPropose && state.Step == comet.RoundStepPrevote && (is >= absent || lost) && r.prevotedNil(state):
		return ending{comet.RoundStepPrevoteWait, w.began} // the precommit goes with the prevote, so the round takes one exchange
	case state.Step > w.Step:
		return ending{}
	case lost:
		at = w.began
	case w.Step == comet.RoundStepNewHeight && is >= absent: // its round overlaps the pause
		at = r.afterLatePrecommits(w, state)
	case w.Step == comet.RoundStepNewHeight && (is == doubtful || bytes.Equal(proposer, r.self)):
		at = later(due, r.afterLatePrecommits(w, state))
	case w.Step == comet.RoundStepNewHeight: // it need not hurry, since it prevotes as soon as it has a block
		at = earlier(at, until)
	case w.Step == comet.RoundStepPropose:
		at = earlier(r.patience(w, state, is, pulsing, due), until)
	}
	if w.Step == comet.RoundStepPrecommitWait && due.After(at) && bytes.Equal(state.Validators.CopyIncrementProposerPriority(1).GetProposer().Address, r.self) {
		at = due // what is left of the pause
	}
	return ending{w.Step, at}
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

// afterLatePrecommits leaves distant validators time to get into the last commit, since they are jailed for those that leave them out.
func (r *Rounds) afterLatePrecommits(w waiting, state *comet.RoundState) time.Time {
	const toCome, toBeCounted = 4, 16 // parts of timeout_commit
	if !r.lacksPrecommits(state) {
		return w.began
	}
	return later(state.CommitTime.Add(r.timers.TimeoutCommit/toCome), w.began.Add(r.timers.TimeoutCommit/toBeCounted))
}

// patience is until when a proposer is waited for. Every round hears from over two-thirds of the power,
// so the honest among those always get their whole time, which grows with the round. Liveness rests on that.
func (r *Rounds) patience(w waiting, state *comet.RoundState, is presence, pulsing bool, due time.Time) time.Time {
	switch {
	case is >= absent:
		return w.began
	case is == doubtful:
		return later(w.began, due).Add(r.timers.TimeoutPropose/4 + r.slack())
	case pulsing && r.isNeeded(state.Validators.GetProposer(), state):
		w.Duration *= neededPatience
	}
	return later(w.began, state.StartTime).Add(w.Duration + r.slack())
}

// isNeeded reports whether a quorum needs the proposer's vote, now that others are silent. To give up on its block would then only add a round.
func (r *Rounds) isNeeded(proposer *cmttypes.Validator, state *comet.RoundState) bool {
	var power int64
	for _, validator := range state.Validators.Validators {
		if r.isSilent(validator.Address, state) {
			power += validator.VotingPower
		}
	}
	needed := threshold.Veto(power+proposer.VotingPower, state.Validators.TotalVotingPower()) // bears no liar, who can only lengthen one wait
	return needed && state.Votes.Prevotes(state.Round).GetByAddress(proposer.Address) == nil
}

func (r *Rounds) prevotedNil(state *comet.RoundState) bool {
	index, _ := state.Validators.GetByAddress(r.self)
	return index >= 0 && state.Votes.Prevotes(state.Round).BitArrayByBlockID(cmttypes.BlockID{}).GetIndex(int(index))
}
