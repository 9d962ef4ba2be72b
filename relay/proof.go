package relay

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	pathtypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types/v2"
	ics23 "github.com/cosmos/ics23/go"
)

// Proven is a key's value, or its absence, with the proof that an IBC light client wants.
type Proven struct {
	Value  []byte             // empty if the key is absent
	Proof  []byte             // an encoded ICS-23 MerkleProof
	Height clienttypes.Height // of the header whose app hash it is proven against
}

// Prove reads key from the named store, in the state to which the header at commits: the state
// that the block before it left. The proof is checked against that header.
func (c *Chain) Prove(ctx context.Context, at *cmttypes.LightBlock, store string, key []byte) (Proven, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (Proven, error) {
		response, err := e.query(ctx, "/store/"+store+"/key", key, at.Height-1, true)
		if err != nil {
			return Proven{}, err
		}
		proof, err := commitmenttypes.ConvertProofs(response.ProofOps)
		if err == nil {
			err = verifyProof(proof, at.AppHash, store, key, response.Value)
		}
		if err != nil {
			return Proven{}, fmt.Errorf("proof of %s/%q at height %d: %w", store, key, at.Height, err)
		}
		encoded, err := proof.Marshal()
		return Proven{Value: response.Value, Proof: encoded, Height: c.IBCHeight(at.Height)}, err
	})
}

func verifyProof(proof commitmenttypes.MerkleProof, appHash []byte, store string, key, value []byte) error {
	root := commitmenttypes.NewMerkleRoot(appHash)
	path := commitmenttypes.NewMerklePath([]byte(store), key)
	if len(value) == 0 {
		return verifyAbsence(proof, root, path)
	}
	return proof.VerifyMembership(commitmenttypes.GetSDKSpecs(), root, path, value)
}

// verifyAbsence hashes the values of the key's neighbours itself, since ICS-23 refuses an empty one.
// IBC's store has none where it matters, but a hub's opt-ins, which follow its launches, are empty.
func verifyAbsence(proof commitmenttypes.MerkleProof, root commitmenttypes.MerkleRoot, path pathtypes.MerklePath) error {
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
