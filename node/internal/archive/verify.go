package archive

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmt "github.com/cometbft/cometbft/types"
)

// verifyParent checks that the block is the one before trustedChild, and that its commit is the
// one that the child carries. The chain checked that commit's signatures when it accepted the
// child, so they need no second check.
func (b *lightBlock) verifyParent(trustedChild *cmt.Header) error {
	if !b.commit.BlockID.Equals(trustedChild.LastBlockID) {
		return fmt.Errorf("not the parent of block %d", trustedChild.Height)
	}
	if !bytes.Equal(b.commit.Hash(), trustedChild.LastCommitHash) {
		return fmt.Errorf("not the commit that block %d carries", trustedChild.Height)
	}
	if !b.roundIsSigned() {
		return fmt.Errorf("block %d was not committed in round %d", b.header.Height, b.commit.Round)
	}
	return b.verifyEvidence()
}

// roundIsSigned checks the round, the one field of a commit that its hash leaves out. One
// signature settles it, unless its key is one of the degenerate few that sign every message at once.
func (b *lightBlock) roundIsSigned() bool {
	otherRound := *b.commit
	otherRound.Round ^= 1
	for i, vote := range b.commit.Signatures {
		if vote.BlockIDFlag != cmt.BlockIDFlagCommit {
			continue
		}
		signs := func(commit *cmt.Commit) bool {
			return b.signers.validators[i].PubKey.VerifySignature(commit.VoteSignBytes(b.header.ChainID, int32(i)), vote.Signature)
		}
		if !signs(b.commit) {
			return false
		}
		if !signs(&otherRound) {
			return true
		}
	}
	return false
}

// verifyAlone checks a block whose child is not at hand, and so checks every signature.
func (b *lightBlock) verifyAlone(trustedHash []byte) error {
	if !bytes.Equal(b.commit.BlockID.Hash, trustedHash) {
		return fmt.Errorf("not the block with hash %X", trustedHash)
	}
	if err := b.validatorSet().VerifyCommit(b.header.ChainID, b.commit.BlockID, b.header.Height, b.commit); err != nil {
		return err
	}
	return b.verifyEvidence()
}

func (b *lightBlock) verifyEvidence() error {
	leaves := make([][]byte, len(b.evidence.Evidence))
	for i, piece := range b.evidence.Evidence {
		var err error
		if vote := piece.GetDuplicateVoteEvidence(); vote != nil {
			leaves[i], err = vote.Marshal()
		} else if attack := piece.GetLightClientAttackEvidence(); attack != nil {
			leaves[i], err = attack.Marshal()
		}
		if err != nil {
			return err
		}
	}
	if !bytes.Equal(merkle.HashFromByteSlices(leaves), b.header.EvidenceHash) {
		return fmt.Errorf("not the evidence of block %d", b.header.Height)
	}
	return nil
}

// lightBlocks unpacks a peer's blocks against the sets that came with them.
func (r *Response) lightBlocks() ([]*lightBlock, error) {
	storedSets := map[string]*storedSet{}
	for _, members := range r.Sets {
		set, err := newStoredSet(members)
		if err != nil {
			return nil, err
		}
		storedSets[string(set.hash)] = set
	}
	find := func(hash []byte) (*storedSet, error) {
		if set, ok := storedSets[string(hash)]; ok {
			return set, nil
		}
		return nil, errors.New("a block came without its validator set")
	}
	blocks := make([]*lightBlock, len(r.Blocks))
	for i := range r.Blocks {
		var err error
		if blocks[i], err = r.Blocks[i].unpack(find); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// verifyAncestors checks that the blocks run down from trustedChild with none missing.
func verifyAncestors(trustedChild *cmt.Header, untrusted []*lightBlock) error {
	for _, block := range untrusted {
		if err := block.verifyParent(trustedChild); err != nil {
			return err
		}
		trustedChild = block.header
	}
	return nil
}
