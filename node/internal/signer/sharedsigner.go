package signer

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"
)

// Two nodes of one remote signer cannot contradict each other, since the signer never goes back. But a standby may as well have a signer of its own.
// It shares the holder's if its signer says that it has voted where this node has not, and only the holder may.

// A sharing is the lease under which a standby's signer had the holder's vote, and that vote's height.
type sharing struct {
	Since  int64 `json:"since"`
	Height int64 `json:"height"`
}

func (j *policy) sharesSigner() bool { return j.lease.tenure.Shared != sharing{} }

// outdateSharing drops the evidence once the holder has signed at a later height, of which a signer that began with a copy of its sign state
// knows nothing. It outlasts the lease only if that has passed to this home.
func (j *policy) outdateSharing() {
	l := &j.lease
	if known := l.tenure.Shared; j.lastLost.Height > known.Height || known.Since != l.Since && !l.claimedHere() {
		l.tenure.Shared = sharing{}
	}
}

// askSigner looks for that evidence. It comes before whatever else a standby asks of its signer, which would replace the holder's vote there.
// So nothing else is asked until the question has reached the signer.
func (g *Guard) askSigner() error {
	j, c := g.policy, &g.claimant
	from := Position{j.lastLost.Height, j.lastLost.Round, stepPropose}
	mayAsk := j.rule(forQuestion, from) == nil && (from != j.remembered || from.Round > 0) // its own proposal shows nothing
	if c.votedSince == nil || !j.lease.foreign() || j.sharesSigner() || !j.lease.isHoldersAlone(from.Height) || !mayAsk {
		return nil
	}
	if from != c.askedFrom || j.age >= c.askedAt+graceTicks {
		answeredBefore := from == c.askedFrom && c.unanswered == nil // perhaps by hanging up, so that it is away for that very reason
		voted, err := c.votedSince(from.Height, from.Round)
		c.askedFrom, c.askedAt = from, j.age
		if !answeredBefore {
			c.unanswered = err
		}
		if voted {
			j.lease.tenure.Shared = sharing{j.lease.Since, from.Height}
		}
	}
	return c.unanswered
}

// recollectSharing drops an earlier life's evidence unless the signer has the node's own last signature. The node may have been given another since.
func (g *Guard) recollectSharing(cfg Config) {
	t := &g.policy.lease.tenure
	if t.Shared != (sharing{}) && (g.last.At.Height < t.Shared.Height || cfg.HasSigned == nil || g.policy.rule(forQuestion, g.last.At) != nil || !cfg.HasSigned(g.last)) {
		t.Shared = sharing{}
	}
}

// hasSigned is [Config.HasSigned]. Asked for its last proposal at another time, a signer gives the first signature again. One that never made that
// signs anew, and its signature is dropped.
func hasSigned(signer types.PrivValidator, chainID string) func(proof) bool {
	return func(last proof) bool {
		question := last.proposal()
		if question == nil {
			voted, _ := votedSince(signer, chainID)(last.At.Height, last.At.Round) // it has only just given its key
			return voted
		}
		question.Timestamp = question.Timestamp.Add(time.Second)
		return signer.SignProposal(chainID, question) == nil && bytes.Equal(question.Signature, last.Signature)
	}
}

// votedSince is [Config.VotedSince]. The protocol has no such question, so it asks for the proposal of no real block in a round, and reads the refusal.
// Only CometBFT's words count: any other failure says nothing. A signer that has not reached the round signs, and that signature is dropped.
func votedSince(signer types.PrivValidator, chainID string) func(int64, int32) (bool, error) {
	const mostQuestions = 8
	return func(height int64, round int32) (bool, error) {
		if _, err := signer.GetPubKey(); err != nil { // afterwards, a signer that is away would look like one that has hung up
			return false, err
		}
		for range mostQuestions {
			question := (&changeover.HeartbeatKeyGrant{Height: height}).Proposal()
			question.Round = round
			err := signer.SignProposal(chainID, question)
			refusal, refused := errors.AsType[*privval.RemoteSignerError](err)
			switch {
			case !refused: // it has signed, or refuses by hanging up
				return false, nil
			case strings.Contains(refusal.Description, "height regression"):
				height, round = height+1, 0
			case strings.Contains(refusal.Description, "round regression"):
				round++
			case strings.Contains(refusal.Description, "conflicting data"):
				return round == 0, nil // where no warrant or claim stands in for a proposal, and an earlier question would be repeated
			default:
				return strings.Contains(refusal.Description, "step regression"), nil
			}
		}
		return false, nil
	}
}
