package consensus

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
	var seen attendance
	state.SetTimeoutTicker(shorten(stock, stock.ScheduleTimeout, func(t timeout) time.Duration {
		return seen.shortened(t, &state.RoundState, propose)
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

// attendance is the votes of this height, and of the last two. The last commit alone would not do:
// a busy node has only its first two-thirds, and would take the other third for absent.
type attendance [3]voters

type voters struct {
	validators *cmttypes.ValidatorSet
	votes      *cstypes.HeightVoteSet
}

func (a *attendance) shortened(t timeout, state *cstypes.RoundState, propose time.Duration) time.Duration {
	if t.Step == cstypes.RoundStepPropose {
		if a[0].votes != state.Votes {
			*a = attendance{{state.Validators, state.Votes}, a[0], a[1]}
		}
		if a.lacks(state.Validators.GetProposer().Address, t.Round) {
			return propose / absentShare
		}
	}
	if t.Step == cstypes.RoundStepPrecommitWait {
		if block, decided := state.Votes.Precommits(t.Round).TwoThirdsMajority(); decided && block.IsZero() {
			return 0 // no further vote can make a block of this round
		}
	}
	return t.Duration
}

// lacks reports whether a validator could have voted lately, and did not. Every round hears from
// over two-thirds of the power, so those always get their whole time.
func (a *attendance) lacks(validator cmttypes.Address, round int32) bool {
	couldHave := round > 0
	for age, r := range a {
		if r.votes == nil {
			break
		}
		index, _ := r.validators.GetByAddress(validator)
		if index < 0 {
			break
		}
		couldHave = couldHave || age > 0
		for latest := max(0, r.votes.Round()-3); latest <= r.votes.Round(); latest++ {
			if r.votes.Prevotes(latest).BitArray().GetIndex(int(index)) || r.votes.Precommits(latest).BitArray().GetIndex(int(index)) {
				return false
			}
		}
	}
	return couldHave
}
