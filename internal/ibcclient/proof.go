package ibcclient

import (
	"context"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"

	"example.org/changeover/internal/module/absence"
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
		if gap := proof.Proofs[0].GetNonexist(); gap != nil {
			gap.Key = key // the one field that no hash covers, so an endpoint could pad it
		}
		encoded, err := proof.Marshal()
		return Proven{Value: response.Value, Proof: encoded, Height: c.IBCHeight(at.Height)}, err
	})
}

func verifyProof(proof commitmenttypes.MerkleProof, appHash []byte, store string, key, value []byte) error {
	root := commitmenttypes.NewMerkleRoot(appHash)
	path := commitmenttypes.NewMerklePath([]byte(store), key)
	if len(value) == 0 {
		return absence.Verify(proof, root, path)
	}
	return proof.VerifyMembership(commitmenttypes.GetSDKSpecs(), root, path, value)
}
