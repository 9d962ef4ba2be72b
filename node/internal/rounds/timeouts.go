package rounds

import (
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

const (
	// firstRounds are left as soon as they are lost. CometBFT's timeouts grow with the round, so validators that reject each other's blocks must
	// not run through any more: the first wait after their repair would outlast the halt. Their proposers are present, so the others' rounds may still be.
	firstRounds = 8
	// neededPatience is how many timeouts a live proposer gets if no round could end without it.
	neededPatience = 4
)

// A Reason is why a node gave up on a round. It is one of these, or names its proposer's [Standing]. A trace has room for eight letters.
type Reason string

const (
	partial  Reason = "partial"  // the proposal came in time, and not all of its parts
	split    Reason = "split"    // the votes that could have decided it did not
	outvoted Reason = "outvoted" // others gave up first, or rejected the block
)

var passedOver = [...]Reason{Present: "timeout", Doubtful: "doubtful", Behind: "behind", Absent: "absent", Offender: "offender", Silent: "silent"}

// A Wait is one of CometBFT's timeouts, with all that bears on it at one moment.
type Wait struct {
	Step, Reached comet.RoundStepType // the step that it ends, and the one that consensus is in
	Round         int32
	Began         time.Time
	Length        time.Duration // as CometBFT has asked

	Proposer Standing
	Until    time.Time // when that standing changes unless a pulse comes, or zero
	Proposed bool
	Needed   bool // it pulses, and there is no quorum without it

	// The pause ends at Start by timeout_commit, and at Due by demand. Late precommits are worth waiting for until Counted.
	Start, Due, Counted time.Time
	// Doubt is the time for a doubtful proposer. Any proposer also gets Slack.
	Doubt, Slack time.Duration

	Lost, PrevotedNil    bool
	OwnTurn, OwnTurnNext bool
}

// An Ending says which step to end, when and why. Until then it is only a forecast. The zero value ends none.
type Ending struct {
	Step comet.RoundStepType
	At   time.Time
	Why  Reason // empty for the pause
}

// End is the rule for every wait. It reads no clock, and nothing but w.
func (w Wait) End() Ending {
	lost, gone := w.Lost && (w.Round < firstRounds || w.Proposer != Present), w.Proposer >= Absent
	switch {
	case w.Step == comet.RoundStepPropose && w.Reached == comet.RoundStepPrevote && w.PrevotedNil && (w.Proposer >= Behind || lost):
		return Ending{comet.RoundStepPrevoteWait, w.Began, outvoted} // the precommit goes with the prevote, so the round takes one exchange
	case w.Reached > w.Step:
		return Ending{}
	case w.Step == comet.RoundStepNewHeight:
		return Ending{Step: w.Step, At: w.endOfPause(lost)}
	case w.Step == comet.RoundStepPropose && gone:
		return Ending{w.Step, w.Began, passedOver[w.Proposer]}
	}
	end := Ending{w.Step, w.Began.Add(w.Length), split}
	if lost {
		end.At, end.Why = w.Began, outvoted
	} else if w.Step == comet.RoundStepPropose {
		if end.At, end.Why = earlier(w.patience(), w.Until), passedOver[w.Proposer]; w.Proposed {
			end.Why = partial
		}
	}
	if w.Step == comet.RoundStepPrecommitWait && w.OwnTurnNext {
		end.At = wait.Later(end.At, w.Due) // what is left of the pause
	}
	return end
}

func (w Wait) endOfPause(lost bool) time.Time {
	switch {
	case lost:
		return w.Began
	case w.Proposer >= Absent: // its round overlaps the pause
		return w.Counted
	case w.Proposer != Present || w.OwnTurn:
		return wait.Later(w.Due, w.Counted)
	}
	return earlier(w.Began.Add(w.Length), w.Until) // it need not hurry, since it prevotes as soon as it has a block
}

// patience is until when a proposer is waited for. Every round hears from over two-thirds of the power,
// so the honest among those always get their whole time, which grows with the round. Liveness rests on that.
func (w Wait) patience() time.Time {
	switch {
	case w.Needed:
		w.Length *= neededPatience
	case w.Proposer != Present:
		return wait.Later(w.Began, w.Due).Add(w.Doubt + w.Slack)
	}
	return wait.Later(w.Began, w.Start).Add(w.Length + w.Slack)
}
