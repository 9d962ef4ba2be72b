package rounds

import (
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"
)

// absentShare is the part of the usual timeout that a proposer gets if it has not been voting.
const absentShare = 8

// SkipAbsent has consensus, which must not be running yet, wait less for what is not coming.
// propose is the usual timeout for a proposal.
//
// Stock timeouts grow with each round, so k absent proposers in a row cost in proportion to k².
// After a swap the largest validators propose first, and if they are absent, at several heights running.
func SkipAbsent(state *consensus.State, propose time.Duration, logger cmtlog.Logger) {
	stock := consensus.NewTimeoutTicker()
	stock.SetLogger(logger)
	// Timeouts are set by the goroutine that owns the round's state, which may therefore be read without its lock.
	state.SetTimeoutTicker(shorten(stock, stock.ScheduleTimeout, func(t timeout) time.Duration {
		return shortened(t, &state.RoundState, propose)
	}))
}

// timeout has the shape of CometBFT's own type, which has no name that we can use.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

type ticker[T ~timeout] struct {
	consensus.TimeoutTicker
	schedule func(T)
	duration func(timeout) time.Duration
}

func shorten[T ~timeout](stock consensus.TimeoutTicker, schedule func(T), duration func(timeout) time.Duration) ticker[T] {
	return ticker[T]{stock, schedule, duration}
}

func (t ticker[T]) ScheduleTimeout(wanted T) {
	changed := timeout(wanted)
	changed.Duration = t.duration(changed)
	t.schedule(T(changed))
}

func shortened(t timeout, state *cstypes.RoundState, propose time.Duration) time.Duration {
	switch {
	case t.Step == cstypes.RoundStepPropose && isAbsent(state.Validators.GetProposer().Address, t.Round, state):
		return propose / absentShare
	case t.Step == cstypes.RoundStepPrecommitWait:
		if block, decided := state.Votes.Precommits(t.Round).TwoThirdsMajority(); decided && block.IsZero() {
			return 0 // no further vote can make a block of this round
		}
	}
	return t.Duration
}

// isAbsent reports whether a validator could have voted since the last block was proposed, and did not.
// Every round hears from over two-thirds of the power, so those always get their whole time.
func isAbsent(validator cmttypes.Address, round int32, state *cstypes.RoundState) bool {
	before, _ := state.LastValidators.GetByAddress(validator)
	now, _ := state.Validators.GetByAddress(validator)
	if hasVoted(state.LastCommit, before) {
		return false
	}
	for earlier := max(0, round-2); earlier <= round; earlier++ {
		if hasVoted(state.Votes.Prevotes(earlier), now) || hasVoted(state.Votes.Precommits(earlier), now) {
			return false
		}
	}
	return round > 0 || before >= 0 && state.LastCommit != nil
}

func hasVoted(votes *cmttypes.VoteSet, index int32) bool {
	return index >= 0 && votes.BitArray().GetIndex(int(index))
}
