package signer

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A key that has signed at one height never signs at the height below. If its node is wiped, and no other that is up saw that
// height decided, the rest would wait there for its vote. The commit lets them decide without anyone signing. It is in the sign state
// backup itself, so that it lasts as long as the reason to need it. Only time rests on it: consensus verifies every vote.

// keepCommit comes before the key signs above a height.
func (k *signStateBackup) keepCommit(height int64) {
	if k.loadCommit != nil && height > k.commitHeight {
		k.saveCommit(k.loadCommit(height))
	}
}

func (k *signStateBackup) saveCommit(commit *types.ExtendedCommit) {
	if k.path != "" && commit != nil {
		k.commit, _ = commit.ToProto().Marshal()
		k.commitHeight = commit.Height
		if k.remote { // or else the signature's own write comes before anyone has seen it
			_ = k.write()
		}
	}
}

// precommits are those of the commit, if that is of a height or a later one.
func (k *signStateBackup) precommits(height int64) []*cmtproto.Vote {
	var kept cmtproto.ExtendedCommit
	if kept.Unmarshal(k.commit) != nil || kept.Height < height {
		return nil
	}
	commit, err := types.ExtendedCommitFromProto(&kept)
	if err != nil {
		return nil
	}
	return precommitsOf(commit)
}

func precommitsOf(commit *types.ExtendedCommit) (votes []*cmtproto.Vote) {
	for i, signature := range commit.ExtendedSignatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, commit.GetExtendedVote(int32(i)).ToProto())
		}
	}
	return votes
}
