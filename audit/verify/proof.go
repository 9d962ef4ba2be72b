package verify

import (
	"bytes"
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
	if !ics23.VerifyNonMembership(ics23.IavlSpec, storeRoot, proofs[0], key) {
		return nil, errors.New("the proof does not show the key to be absent")
	}
	return nil, nil
}
