package signer

import (
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A seenSignatures holds the last signature that this node has seen from each
// validator. It is fed only from consensus and the block store, so it grows
// with the chain's validators and no faster.
type seenSignatures struct {
	chainID string
	latest  map[address]proof
	own     ownVotes
}

func newSeenSignatures(chainID string, self crypto.PubKey) *seenSignatures {
	return &seenSignatures{chainID: chainID, latest: map[address]proof{}, own: ownVotes{pub: self, address: addressOf(self)}}
}

func (l *seenSignatures) of(validator types.Address) proof { return l.latest[address(validator)] }

func (l *seenSignatures) has(validator address) bool { return l.latest[validator].At != Position{} }

func (l *seenSignatures) note(validator types.Address, p proof) {
	if p.At.after(l.of(validator).At) {
		l.latest[address(validator)] = p
	}
}

func (l *seenSignatures) noteVote(vote *cmtproto.Vote) {
	l.own.compare(l.chainID, vote)
	if votePosition(vote).after(l.of(vote.ValidatorAddress).At) { // most are seen many times, so don't encode them
		l.note(vote.ValidatorAddress, voteProof(l.chainID, vote))
	}
}

func (l *seenSignatures) noteCommit(commit *types.Commit) {
	if commit == nil {
		return
	}
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit || signature.BlockIDFlag == types.BlockIDFlagNil {
			l.noteVote(commit.GetVote(int32(i)).ToProto())
		}
	}
}
