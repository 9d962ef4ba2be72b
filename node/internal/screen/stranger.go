package screen

import (
	"bytes"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/fair"
)

const (
	strangerKey = "screen.stranger"
	// repeatAfter is how soon a peer may repeat a true vote that consensus has not counted. An honest
	// one does so when it learns that we still lack the vote, and it asks about that every two seconds.
	repeatAfter = time.Second
)

// stranger is what an unlisted peer has sent lately. Only validators' signatures can fill it.
type stranger struct {
	// gossip is CometBFT's record of what the peer has. A copy that is discarded is noted there, or it would be sent back.
	gossip *comet.PeerState
	meter  *fair.Meter

	votes      map[string]bool // by signature
	forged     bool            // it has sent a false one
	votesSince time.Time       // when both were last forgotten

	proposal *cmttypes.Proposal // its first for the latest round in which it sent any
	signed   bool               // by that round's proposer
}

func strangerOf(peer p2p.Peer) *stranger {
	s, known := peer.Get(strangerKey).(*stranger)
	if !known {
		s = &stranger{gossip: peer.Get(cmttypes.PeerStateKey).(*comet.PeerState), meter: fair.MeterOf(peer)}
		peer.Set(strangerKey, s)
	}
	return s
}

// admitsVote verifies one forgery a second at most. An honest node passes on only votes that it has verified.
func (s *stranger) admitsVote(vote *cmttypes.Vote, round *comet.RoundState, sets *sets, now time.Time) bool {
	if now.Sub(s.votesSince) >= repeatAfter {
		s.votes, s.forged, s.votesSince = map[string]bool{}, false, now
	}
	set := sets.byHeight[vote.Height]
	if set == nil || s.forged || s.votes[string(vote.Signature)] {
		return false
	}
	if isLate(vote, round) || isCounted(vote, round) {
		s.gossip.EnsureVoteBitArrays(vote.Height, set.Size())
		s.gossip.SetHasVote(vote)
		return false
	}
	_, validator := set.GetByIndex(vote.ValidatorIndex)
	if s.forged = validator == nil || vote.Verify(sets.chainID, validator.PubKey) != nil; s.forged {
		s.meter.Forged()
		return false
	}
	s.meter.Needed()
	s.votes[string(vote.Signature)] = true
	return true
}

// isLate is true of a vote for a decided height, but for the precommits that are still gathered until the next begins.
func isLate(vote *cmttypes.Vote, round *comet.RoundState) bool {
	return vote.Height < round.Height && (vote.Type != cmtproto.PrecommitType || round.Step != comet.RoundStepNewHeight)
}

func isCounted(vote *cmttypes.Vote, round *comet.RoundState) bool {
	var votes *cmttypes.VoteSet // whose methods take nil for empty
	switch {
	case vote.Height == round.Height && vote.Type == cmtproto.PrevoteType:
		votes = round.Votes.Prevotes(vote.Round)
	case vote.Height == round.Height:
		votes = round.Votes.Precommits(vote.Round)
	case vote.Height == round.Height-1:
		votes = round.LastCommit
	}
	if int(vote.ValidatorIndex) >= votes.Size() {
		return false
	}
	counted := votes.GetByIndex(vote.ValidatorIndex)
	return counted != nil && bytes.Equal(counted.Signature, vote.Signature)
}

// admitsProposal verifies one for each round. An honest peer sends no more.
func (s *stranger) admitsProposal(proposal *cmttypes.Proposal, round *comet.RoundState, chainID string) bool {
	if !isFor(round, proposal) || isFor(round, s.proposal) {
		return false
	}
	s.proposal = proposal
	s.signed = round.Validators.GetProposer().PubKey.VerifySignature(cmttypes.ProposalSignBytes(chainID, proposal.ToProto()), proposal.Signature)
	return s.signed
}

func isFor(round *comet.RoundState, proposal *cmttypes.Proposal) bool {
	return proposal != nil && proposal.Height == round.Height && proposal.Round == round.Round
}

// admitsPart discards one of a block that the node does not know of yet. The peer sends it again once it is told that the node does.
func (s *stranger) admitsPart(message *comet.BlockPartMessage, round *comet.RoundState) bool {
	s.gossip.SetHasProposalBlockPart(message.Height, message.Round, int(message.Part.Index))
	part, held := message.Part, round.ProposalBlockParts
	block := held.Header()
	if held == nil && isFor(round, s.proposal) && s.signed { // which is still in the queue
		block = s.proposal.BlockID.PartSetHeader
	}
	switch {
	case message.Height != round.Height, part.Index >= block.Total, part.Proof.Total != int64(block.Total):
		return false
	case held != nil && held.GetPart(int(part.Index)) != nil:
		return false
	}
	return part.Proof.Verify(block.Hash, part.Bytes) == nil
}
