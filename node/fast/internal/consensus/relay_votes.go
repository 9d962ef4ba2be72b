package consensus

import (
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// voteID is all that tells a validator's honest votes at one height apart. So the relay passes on only the first
// of two that conflict, and leaves the second to consensus, which makes evidence of it.
type voteID struct {
	round     int32
	kind      cmtproto.SignedMsgType
	validator int32
}

// vote passes a vote on, if it is new and signed. from is nil for the node's own.
func (r *relay) vote(message *consensusproto.Vote, from *peer) { r.pass(message, from, false) }

// pass needs no check of a vote that consensus has counted.
func (r *relay) pass(message *consensusproto.Vote, from *peer, counted bool) {
	sent := message.Vote
	if sent == nil {
		return
	}
	id := voteID{sent.Round, sent.Type, sent.ValidatorIndex}
	r.mu.Lock()
	h := r.at(sent.Height, sent.Round)
	isNew := h != nil && !h.votes[id]
	extended := isNew && h.params.ABCI.VoteExtensionsEnabled(max(1, sent.Height))
	r.mu.Unlock()
	if !isNew {
		return
	}
	vote, err := cmttypes.VoteFromProto(sent)
	if err != nil || !counted && !r.isSigned(vote, h.validators, extended) {
		return
	}
	r.mu.Lock()
	isNew, h.votes[id] = !h.votes[id], true
	if isNew && from != nil && sent.Height > r.height {
		h.early = append(h.early, p2p.Envelope{ChannelID: comet.VoteChannel, Src: from.Peer, Message: message})
	}
	r.mu.Unlock()
	if !isNew {
		return
	}
	r.saw(vote)
	for _, p := range r.near(vote.Height, from) {
		if p.TrySend(p2p.Envelope{ChannelID: comet.VoteChannel, Message: message}) {
			p.state().SetHasVote(vote)
		}
	}
}

func (r *relay) isSigned(vote *cmttypes.Vote, validators *cmttypes.ValidatorSet, extended bool) bool {
	_, validator := validators.GetByIndex(vote.ValidatorIndex)
	switch {
	case validator == nil || vote.ValidateBasic() != nil:
		return false
	case extended:
		return vote.VerifyVoteAndExtension(r.chainID, validator.PubKey) == nil
	}
	return len(vote.Extension)+len(vote.ExtensionSignature) == 0 && vote.Verify(r.chainID, validator.PubKey) == nil
}
