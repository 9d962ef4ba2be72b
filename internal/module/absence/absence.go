// Package absence verifies that a key is absent from a store in which some values are empty.
package absence

import (
	"crypto/sha256"
	"errors"

	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	pathtypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types/v2"
	ics23 "github.com/cosmos/ics23/go"
)

// Verify hashes the values of the key's neighbours itself, since ICS-23 refuses an empty one.
// IBC's store has none where it matters, but a provider's opt-ins and reward denominations are empty.
func Verify(proof commitmenttypes.MerkleProof, root commitmenttypes.MerkleRoot, path pathtypes.MerklePath) error {
	if len(proof.Proofs) != 2 || proof.Proofs[0].GetNonexist() == nil {
		return errors.New("not a proof of absence from a store")
	}
	spec, leaf, gap := *ics23.IavlSpec, *ics23.IavlSpec.LeafSpec, *proof.Proofs[0].GetNonexist()
	spec.LeafSpec, leaf.PrehashValue = &leaf, ics23.HashOp_NO_HASH
	for _, side := range []**ics23.ExistenceProof{&gap.Left, &gap.Right} {
		if *side == nil {
			continue
		}
		if err := (*side).CheckAgainstSpec(ics23.IavlSpec); err != nil {
			return err
		}
		hash, op := sha256.Sum256((*side).Value), *(*side).Leaf
		op.PrehashValue = ics23.HashOp_NO_HASH
		*side = &ics23.ExistenceProof{Key: (*side).Key, Value: hash[:], Leaf: &op, Path: (*side).Path}
	}
	proof.Proofs = []*ics23.CommitmentProof{{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: &gap}}, proof.Proofs[1]}
	return proof.VerifyNonMembership([]*ics23.ProofSpec{&spec, ics23.TendermintSpec}, root, path)
}
