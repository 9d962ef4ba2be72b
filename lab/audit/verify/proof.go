package verify

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	commitment "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ics23 "github.com/cosmos/ics23/go"
)

// Relayed returns the value that a relayer's proof shows under a key of a store, in the
// state whose hash is root. It returns nil if the proof shows that there is none.
func Relayed(root []byte, store string, key, proof []byte) ([]byte, error) {
	var merkle commitment.MerkleProof
	if err := merkle.Unmarshal(proof); err != nil {
		return nil, fmt.Errorf("the proof does not decode: %w", err)
	}
	return proven(root, store, key, merkle.Proofs)
}

// Answer checks a node's answer to a query for one key of a store against root.
func Answer(root []byte, store string, key []byte, answer *abci.ResponseQuery) error {
	merkle, err := commitment.ConvertProofs(answer.ProofOps)
	if err != nil {
		return err
	}
	value, err := proven(root, store, key, merkle.Proofs)
	if err == nil && !bytes.Equal(value, answer.Value) {
		return errors.New("the proof is of another value")
	}
	return err
}

// proven follows two proofs: from a key to its store's root, and from that to the app hash.
func proven(root []byte, store string, key []byte, proofs []*ics23.CommitmentProof) ([]byte, error) {
	if len(proofs) != 2 || proofs[0] == nil || proofs[1].GetExist() == nil {
		return nil, errors.New("not a proof of a key in a store")
	}
	storeRoot := proofs[1].GetExist().Value
	if !ics23.VerifyMembership(ics23.TendermintSpec, root, proofs[1], []byte(store), storeRoot) {
		return nil, errors.New("the proof does not lead to the signed app hash")
	}
	if exist := proofs[0].GetExist(); exist != nil {
		if !ics23.VerifyMembership(ics23.IavlSpec, storeRoot, proofs[0], key, exist.Value) {
			return nil, errors.New("the proof does not show the key in its store")
		}
		return exist.Value, nil
	}
	if !absent(storeRoot, key, proofs[0].GetNonexist()) {
		return nil, errors.New("the proof does not show the key to be absent")
	}
	return nil, nil
}

// absent checks that two leaves are neighbours under the root, with the key between them.
//
// A leaf's value may be empty, as in the bank's index of denominations, and ICS-23 refuses to hash
// that. So each value is hashed here, and ICS-23 does all the rest: the leaf's hash is the same.
func absent(storeRoot, key []byte, proof *ics23.NonExistenceProof) bool {
	if proof == nil {
		return false
	}
	if empty := sha256.Sum256(nil); bytes.Equal(storeRoot, empty[:]) { // it has no leaves to show
		return true
	}
	neighbours := []*ics23.ExistenceProof{proof.Left, proof.Right}
	for i, neighbour := range neighbours {
		if neighbour == nil {
			continue
		}
		// Only under IavlSpec itself does ICS-23 check the shape of IAVL's nodes.
		if neighbour.CheckAgainstSpec(ics23.IavlSpec) != nil {
			return false
		}
		hash := sha256.Sum256(neighbour.Value)
		neighbours[i] = &ics23.ExistenceProof{Key: neighbour.Key, Value: hash[:], Leaf: ofHashedValue(*neighbour.Leaf), Path: neighbour.Path}
	}
	spec := *ics23.IavlSpec
	spec.LeafSpec = ofHashedValue(*spec.LeafSpec)
	return (&ics23.NonExistenceProof{Left: neighbours[0], Right: neighbours[1]}).Verify(&spec, storeRoot, key) == nil
}

func ofHashedValue(leaf ics23.LeafOp) *ics23.LeafOp {
	leaf.PrehashValue = ics23.HashOp_NO_HASH
	return &leaf
}
