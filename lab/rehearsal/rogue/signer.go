package rogue

import (
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/rehearsal/behaviour"
)

// A signer gives consensus what it asked for, at the wrong time if it is
// skewed. If it equivocates, its audience gets a rival to each signature.
type signer struct {
	types.PrivValidator
	behaviour *behaviour.File
	key       crypto.PrivKey // the honest signer would refuse to sign a rival
	audience  audience
	commit    func(height int64) *types.Commit // nil if it can't be had
}

// An audience must not block: consensus is waiting for its signature.
type audience interface {
	showVote(genuine, rival cmtproto.Vote)
	showProposal(rival cmtproto.Proposal)
}

func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) (err error) {
	b := s.behaviour.Current()
	if b.Skew != 0 {
		vote.Timestamp = s.skewed(vote, time.Now().UTC().Add(b.Skew))
	}
	if err := s.PrivValidator.SignVote(chainID, vote); err != nil || !b.Equivocate {
		return err
	}
	rival := *vote
	rival.BlockID, rival.Extension, rival.ExtensionSignature = rivalOf(vote.BlockID), nil, nil
	if rival.Signature, err = s.key.Sign(types.VoteSignBytes(chainID, &rival)); err != nil {
		return err
	}
	s.audience.showVote(*vote, rival)
	return nil
}

// skewed is the time that CometBFT would put in a vote by a wrong clock: never
// before that of the block, or the chain's time could run backwards. We aren't
// shown the block, but its time is no later than the honest vote's, and no later
// than the last vote in the commit before it.
func (s *signer) skewed(vote *cmtproto.Vote, clock time.Time) time.Time {
	if clock.After(vote.Timestamp) {
		return clock
	}
	commit := s.commit(vote.Height - 1)
	if commit == nil {
		return vote.Timestamp
	}
	for _, signature := range commit.Signatures {
		if after := signature.Timestamp.Add(time.Millisecond); after.After(clock) {
			clock = after
		}
	}
	if clock.After(vote.Timestamp) {
		return vote.Timestamp
	}
	return clock
}

func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if err := s.PrivValidator.SignProposal(chainID, proposal); err != nil || !s.behaviour.Current().Equivocate {
		return err
	}
	rival := *proposal
	rival.BlockID = rivalOf(proposal.BlockID)
	if rival.Signature, err = s.key.Sign(types.ProposalSignBytes(chainID, &rival)); err != nil {
		return err
	}
	s.audience.showProposal(rival)
	return nil
}

// rivalOf names a block that doesn't exist.
func rivalOf(block cmtproto.BlockID) cmtproto.BlockID {
	hash := tmhash.Sum(block.Hash)
	return cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
}

// gossip shows rivals to half of the peers, ahead of the real thing.
type gossip struct{ *p2p.Switch }

func (g gossip) showVote(_, rival cmtproto.Vote) {
	g.show(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &consensusproto.Vote{Vote: &rival}})
}

func (g gossip) showProposal(rival cmtproto.Proposal) {
	g.show(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &consensusproto.Proposal{Proposal: rival}})
}

func (g gossip) show(envelope p2p.Envelope) {
	for i, peer := range g.Peers().List() {
		if i%2 == 0 {
			peer.TrySend(envelope)
		}
	}
}
