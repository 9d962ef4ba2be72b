package rounds

import (
	"bytes"

	cmttypes "github.com/cometbft/cometbft/types"
)

// noteOffenders learns whom a block shows to sign twice. One stays in the set until its source has heard of that,
// which for a provider takes up to an epoch. Meanwhile each of its turns would cost the chain a whole timeout, so it is not waited for.
//
// They are taken from blocks, and not from the votes that a node happens to see, so that all nodes give up on a round together.
func (r *Rounds) noteOffenders(height int64) {
	if meta := r.blocks.LoadBlockMeta(height); meta == nil || bytes.Equal(meta.Header.EvidenceHash, cmttypes.EvidenceList{}.Hash()) {
		return
	}
	block := r.blocks.LoadBlock(height)
	if block == nil {
		return
	}
	for _, evidence := range block.Evidence.Evidence {
		if votes, ok := evidence.(*cmttypes.DuplicateVoteEvidence); ok {
			r.offenders.Add(string(votes.VoteA.ValidatorAddress))
		}
	}
}
