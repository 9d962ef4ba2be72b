package consensus

import (
	"bytes"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// setTimers has consensus, which must not be running yet, wait less for what is not coming, and less after a commit if much is waiting.
// Timeouts are set by the goroutine that owns the round's state, which may therefore be read without its lock.
func (r *Reactor) setTimers(pace Pace, self cmttypes.Address, logger cmtlog.Logger) {
	stock := comet.NewTimeoutTicker()
	stock.SetLogger(logger)
	seen := attendance{relayed: r.relay.hasVoted, offended: r.offenders.has}
	length := func(t timeout, state *comet.RoundState) time.Duration {
		proposes := bytes.Equal(state.Validators.GetProposer().Address, self)
		switch t.Step {
		case comet.RoundStepNewHeight:
			r.entered(state, proposes)
			// The others need not hurry, since they prevote as soon as they have a block.
			if seen.proposer(state) != present || proposes {
				return pace.pause(t.Duration, r.sinceProposal(state))
			}
		case comet.RoundStepPropose:
			r.entered(state, proposes)
			return seen.proposer(state).timeout(t.Duration, pace.Propose)
		}
		return t.Duration
	}
	r.state.SetTimeoutTicker(retime(stock, stock.ScheduleTimeout, stock.Chan(), func(t timeout) (time.Duration, func() bool) {
		state := &r.state.RoundState
		if !seen.proposer(state).mayEndEarly(t.Round) {
			return length(t, state), func() bool { return false }
		}
		votes := voters{state.Validators.Copy(), state.Votes}
		return length(t, state), func() bool { return votes.haveLost(t.Round) }
	}, r.starting, r.Quit()))
}

// mayEndEarly reports whether a round with such a proposer is left as soon as it is lost. CometBFT's timeouts grow with the round, so
// validators that reject each other's blocks must not run through rounds: the first wait after their repair would outlast the halt.
// The honest proposers among them are present, so skipping the others' rounds cannot have that effect.
func (p presence) mayEndEarly(round int32) bool {
	const firstRounds = 8
	return round < firstRounds || p != present
}

// haveLost reports whether a third of the power has voted for no block in a round, which then cannot decide one.
//
// Nodes differ on whether a late proposer is worth waiting for. Those that wait on would hold up the rest, and then the split
// votes would be waited out twice. Less than a third cannot end a wait this way.
func (v voters) haveLost(round int32) bool {
	for _, votes := range []*cmttypes.VoteSet{v.votes.Prevotes(round), v.votes.Precommits(round)} {
		against, power := votes.BitArrayByBlockID(cmttypes.BlockID{}), int64(0)
		for index := range against.Size() {
			if against.GetIndex(index) {
				power += v.validators.Validators[index].VotingPower
			}
		}
		if 3*power >= v.validators.TotalVotingPower() {
			return true
		}
	}
	return false
}

// sinceProposal errs on the short side if the relay never had the last block.
func (r *Reactor) sinceProposal(state *comet.RoundState) time.Duration {
	if came, known := r.relay.proposed(state.Height - 1); known {
		return time.Since(came)
	}
	return time.Since(state.CommitTime)
}
