package rounds

import (
	"bytes"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/recent"
)

// offenders are the validators that blocks have shown to sign twice. One stays in the set until its source has heard of that,
// which for a provider takes up to an epoch. Meanwhile each of its turns would cost the chain a whole timeout, so it is not waited for.
//
// They are taken from blocks, and not from the votes that a node happens to see, so that all nodes give up on a round together.
type offenders struct {
	blocks    wholeBlocks
	addresses *recent.Set[string]
}

type wholeBlocks interface {
	LoadBlockMeta(height int64) *cmttypes.BlockMeta
	LoadBlock(height int64) *cmttypes.Block
}

func newOffenders(blocks wholeBlocks) offenders {
	return offenders{blocks, recent.New[string](cmttypes.MaxVotesCount)}
}

// note reads a block only if its header shows evidence.
func (o offenders) note(height int64) {
	if meta := o.blocks.LoadBlockMeta(height); meta == nil || bytes.Equal(meta.Header.EvidenceHash, cmttypes.EvidenceList{}.Hash()) {
		return
	}
	block := o.blocks.LoadBlock(height)
	if block == nil {
		return
	}
	for _, evidence := range block.Evidence.Evidence {
		if votes, ok := evidence.(*cmttypes.DuplicateVoteEvidence); ok {
			o.addresses.Add(string(votes.VoteA.ValidatorAddress))
		}
	}
}

func (o offenders) has(address cmttypes.Address) bool { return o.addresses.Has(string(address)) }
