package signer

import (
	"errors"
	"strings"

	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"
)

// Two nodes of one remote signer cannot contradict each other, since the signer never goes back. But a standby may as well have a signer of its own.
// It shares the holder's if its signer says that it has voted where this node has not, and only the holder may.

// askSigner looks for that evidence. It comes before whatever else a standby asks of its signer, which would replace the holder's vote there.
func (g *Guard) askSigner() {
	j, c := g.policy, &g.claimant
	from := Position{j.lastLost.Height, j.lastLost.Round, stepPropose}
	if j.lease.foreign() && from.Height > c.askedFrom.Height { // a signer with a copy of the holder's sign state knows nothing of later votes
		j.lease.shared = false
	}
	if c.votedSince == nil || !j.lease.foreign() || j.lease.shared || !j.lease.isHoldersAlone(from.Height) || j.rule(forQuestion, from) != nil {
		return
	}
	if from != c.askedFrom || j.age >= c.askedAt+graceTicks {
		c.askedFrom, c.askedAt = from, j.age
		j.lease.shared = c.votedSince(from.Height, from.Round)
	}
}

// votedSince is [Config.VotedSince]. The protocol has no such question, so it asks for the proposal of no real block in a round, and reads the refusal.
// Only CometBFT's words count: any other failure says nothing. A signer that has not reached the round signs, and that signature is dropped.
func votedSince(signer types.PrivValidator, chainID string) func(int64, int32) bool {
	const mostQuestions = 8
	return func(height int64, round int32) bool {
		for range mostQuestions {
			question := (&changeover.HeartbeatKeyGrant{Height: height}).Proposal()
			question.Round = round
			refusal, refused := errors.AsType[*privval.RemoteSignerError](signer.SignProposal(chainID, question))
			switch {
			case !refused:
				return false
			case strings.Contains(refusal.Description, "height regression"):
				height, round = height+1, 0
			case strings.Contains(refusal.Description, "round regression"):
				round++
			default:
				return strings.Contains(refusal.Description, "step regression")
			}
		}
		return false
	}
}
