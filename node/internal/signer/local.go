package signer

import (
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// local is a key on this machine. Whatever the guard allows, it signs only beyond its last signature, or that vote again.
// It stands in for CometBFT's, which insists on saving its state in a way that takes two syncs. [recorded] saves this one's.
type local struct {
	key  crypto.PrivKey
	last proof
}

func (l *local) GetPubKey() (crypto.PubKey, error) { return l.key.PubKey(), nil }

func (l *local) SignVote(chainID string, vote *cmtproto.Vote) (err error) {
	if votePosition(vote) == l.last.At {
		err = repeat(l.last, chainID, vote)
	} else {
		err = l.sign(voteProof(chainID, vote))
	}
	if err == nil && isExtended(vote) {
		vote.ExtensionSignature, err = l.key.Sign(types.VoteExtensionSignBytes(chainID, vote))
	}
	if err == nil {
		vote.Signature = l.last.Signature
	}
	return err
}

func (l *local) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := l.sign(proposalProof(chainID, proposal)); err != nil {
		return err
	}
	proposal.Signature = l.last.Signature
	return nil
}

func (l *local) sign(next proof) (err error) {
	if !next.At.after(l.last.At) {
		return errPassed
	}
	if next.Signature, err = l.key.Sign(next.SignBytes); err == nil {
		l.last = next
	}
	return err
}
