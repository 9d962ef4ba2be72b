package signer

import (
	"errors"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// retryTicks is the pause before a signer that has failed is asked again. Asking holds up the guard, and a signer may log it as an attack.
const retryTicks = 30

// heldVotes are those that the guard owes to consensus, which asks for each vote once, and then waits for a quorum that may need it.
type heldVotes struct {
	// The latest of each step that was withheld, or that the signer failed to give.
	prevote, precommit *cmtproto.Vote
	retryAt            int // a tick
	// earlier were signed or seen in an earlier life. They may never have left this machine, and can't be signed again.
	earlier []*cmtproto.Vote

	stuck, unheard tickCount // see [Guard.unstick]
	proven         tickCount // see [Guard.provenPrecommits]
	unwarranted    tickCount // see [Guard.seekWarrantInStall]

	abstention *cmtproto.Vote // see [Guard.makeRoom]
	announced  int            // ticks for which the key has had the warrant that followed it
}

func (h *heldVotes) hold(vote cmtproto.Vote) {
	if vote.Type == cmtproto.PrevoteType {
		h.prevote = &vote
	} else {
		h.precommit = &vote
	}
}

// due gives up the earlier votes whose height the node has reached. They are signed already, so no doubt holds them back.
func (h *heldVotes) due(v view) (votes []*cmtproto.Vote) {
	h.earlier = slices.DeleteFunc(h.earlier, func(vote *cmtproto.Vote) bool {
		reached := v.Following && vote.Height <= v.Height
		if reached {
			votes = append(votes, vote)
		}
		return reached
	})
	return votes
}

// retry holds a vote that the signer failed to give, unless the key has signed there:
// consensus may ask again while replaying its log.
func (g *Guard) retry(vote cmtproto.Vote) {
	if votePosition(&vote).after(g.policy.remembered) {
		g.held.hold(vote)
		g.held.retryAt = g.policy.age + retryTicks
	}
}

// release signs the held votes, in order. To the network they are merely late.
func (g *Guard) release(v view) (signed []*cmtproto.Vote) {
	if g.policy.age < g.held.retryAt {
		return nil
	}
	held := []*cmtproto.Vote{g.held.prevote, g.held.precommit}
	g.held.prevote, g.held.precommit = nil, nil
	if held[0] != nil && held[1] != nil && votePosition(held[0]).after(votePosition(held[1])) {
		held[0], held[1] = held[1], held[0]
	}
	for _, vote := range held {
		if vote == nil || vote.Height < v.Height {
			continue
		}
		if err := g.policy.permit(votePosition(vote)); err != nil {
			if errors.Is(err, errNoLease) { // the view is older than the key's seat
				g.held.hold(*vote)
			} else if j := g.policy; vote.Type == cmtproto.PrevoteType && votePosition(vote) == j.lastLost && j.shown.At != j.lastLost {
				// Only the memo knows of that prevote, so the others must not wait for it: see [Guard.abstain].
				vote.Type, vote.BlockID = cmtproto.PrecommitType, cmtproto.BlockID{}
				g.retry(*vote)
			}
			continue
		}
		if g.lock.forbids(vote) {
			if votePosition(vote).after(v.Turn) { // the view is older than the request, and may lack what released the lock
				g.held.hold(*vote)
				continue
			}
			vote.BlockID = g.lock.block() // as consensus would have voted, had it kept the lock
		}
		asked := *vote
		err := g.signVote(g.chainID, vote)
		if v.Late && signerHasPassed(err) {
			vote, err = g.abstain(asked)
		}
		if err != nil {
			g.retry(asked)
			continue
		}
		signed = append(signed, vote)
	}
	return signed
}

// abstain is for a step that the signer has passed, by a vote that reached nobody. A signer repeats its last vote, which in a stall is
// most likely for nothing. Failing that prevote, a precommit for nothing tells the others not to wait for it: see [arePastPrevoting].
func (g *Guard) abstain(refused cmtproto.Vote) (*cmtproto.Vote, error) {
	vote := refused
	vote.BlockID, vote.Extension = cmtproto.BlockID{}, nil
	if vote.Type == cmtproto.PrevoteType && len(refused.BlockID.Hash) > 0 && !g.lock.forbids(&vote) {
		if err := g.signVote(g.chainID, &vote); !signerHasPassed(err) {
			return &vote, err
		}
	}
	vote.Type = cmtproto.PrecommitType
	if err := g.policy.permit(votePosition(&vote)); err != nil {
		return nil, err
	}
	return &vote, g.precommitNothing(&vote)
}

// precommitNothing gets the signer's own precommit again, if it says that it has another at that very step. It then signs nothing new there.
func (g *Guard) precommitNothing(vote *cmtproto.Vote) error {
	v, err := g.view, g.signVote(g.chainID, vote)
	if !signerHasAnother(err) || len(v.Proposed.Hash) == 0 || v.Extended || vote.Height != v.Turn.Height || vote.Round != v.Turn.Round {
		return err
	}
	vote.BlockID = v.Proposed
	return g.signVote(g.chainID, vote)
}

// unstick precommits for nothing, which is always safe, where consensus would never precommit. It leaves the step of
// prevoting only when a vote is added during it, and counts on its own. That may have come earlier, from an earlier life. Another's may be lost for good.
//
// It does the same for a validator that cannot hear this node's calls, and would count a fresh vote. That costs the round.
func (g *Guard) unstick(v view) {
	g.held.stuck.keep(v.Height, v.AwaitsOwnPrevote && g.held.prevote == nil && g.policy.votes(v), false)
	g.held.unheard.keep(v.Height, g.held.precommit == nil && g.policy.needsFreshVote(v), false)
	at := Position{v.Turn.Height, v.Turn.Round, stepPrecommit}
	if g.held.stuck.ticks < settleTicks && g.held.unheard.ticks < unguardedTicks || !at.after(g.policy.remembered) {
		return
	}
	g.held.stuck, g.held.unheard = tickCount{}, tickCount{}
	g.held.hold(cmtproto.Vote{
		Type: cmtproto.PrecommitType, Height: at.Height, Round: at.Round, Timestamp: v.Now.UTC(), ValidatorAddress: g.policy.voice.pub.Address(),
	})
}
