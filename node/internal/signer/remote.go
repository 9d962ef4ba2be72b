package signer

import (
	"errors"
	"io"
	"strings"
	"syscall"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var errFalseSignature = errors.New("the remote signer's signature is not of what it was asked to sign")

// verified takes from a remote signer's answer only what CometBFT's consensus does: the time and the signatures. Some signers send nothing
// else, and the client puts the answer in place of the request. One that does not verify is a refusal, and leaves the request as it was.
type verified struct {
	types.PrivValidator
	pub crypto.PubKey
	// once is the same signer, asked with no retries.
	once types.PrivValidator
}

func (s verified) SignVote(chainID string, vote *cmtproto.Vote) error {
	answer, signed := *vote, *vote
	if err := s.PrivValidator.SignVote(chainID, &answer); err != nil {
		return err
	}
	signed.Timestamp, signed.Signature = answer.Timestamp, answer.Signature
	if isExtended(vote) {
		signed.ExtensionSignature = answer.ExtensionSignature // which a signer may leave out, if its chain has no extensions
	}
	if !s.pub.VerifySignature(types.VoteSignBytes(chainID, &signed), signed.Signature) ||
		len(signed.Extension)+len(signed.ExtensionSignature) > 0 && !s.pub.VerifySignature(types.VoteExtensionSignBytes(chainID, &signed), signed.ExtensionSignature) {
		return errFalseSignature
	}
	*vote = signed
	return nil
}

func (s verified) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	answer, signed := *proposal, *proposal
	if err := s.PrivValidator.SignProposal(chainID, &answer); err != nil {
		return err
	}
	signed.Timestamp, signed.Signature = answer.Timestamp, answer.Signature
	if !s.pub.VerifySignature(types.ProposalSignBytes(chainID, &signed), signed.Signature) {
		return errFalseSignature
	}
	*proposal = signed
	return nil
}

// signerHasPassed is true if a signer has another vote at that step or a later one. CometBFT's says so, and tmkms hangs up.
// A signer that has only lost its connection then costs a vote for nothing, which is always safe.
func signerHasPassed(refusal error) bool {
	// CometBFT calls every failure of a socket a timeout, and keeps only the words of its cause.
	hungUp := errors.Is(refusal, io.EOF) || signerSays(refusal, syscall.EPIPE.Error()) || signerSays(refusal, syscall.ECONNRESET.Error())
	return hungUp || signerSays(refusal, "step regression") || signerHasAnother(refusal)
}

// signerHasAnother is true if a signer has something else at that step. For tmkms, another block anywhere in the round counts, even a warrant's.
func signerHasAnother(refusal error) bool {
	const tmkmsDoubleSign = 2
	remote, answered := errors.AsType[*privval.RemoteSignerError](refusal)
	return answered && remote.Code == tmkmsDoubleSign || signerSays(refusal, "conflicting data")
}

func signerSays(refusal error, words string) bool {
	return refusal != nil && strings.Contains(refusal.Error(), words)
}

func isExtended(vote *cmtproto.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
}
