package archive

import (
	"errors"
	"math/bits"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmt "github.com/cometbft/cometbft/types"
)

// A Merkle proof shows the turns from the root to a transaction, and not how many transactions each turn to the right
// passes by: the second of two and the third of three have the same path. Below the first turn to the left the tree is
// full, so the path's own length tells. For each turn to the right before that, a landmark proves the first
// transaction of the full subtree that is passed by, and so that subtree's depth.

// landmarkIndexes returns where those subtrees begin. Half of a block's transactions, or more, have none.
func landmarkIndexes(index, total int64) (indexes []int64) {
	for first := int64(0); total-first > 1; {
		size := int64(1) << (bits.Len64(uint64(total-first-1)) - 1) // CometBFT's split: the greatest power of two below
		if index < first+size {
			break
		}
		indexes, first = append(indexes, first), first+size
	}
	return indexes
}

func landmarksOf(index int, txs [][]byte, tree merkleTree) (landmarks []Landmark) {
	for _, at := range landmarkIndexes(int64(index), int64(len(txs))) {
		landmarks = append(landmarks, Landmark{TxHash: cmt.Tx(txs[at]).Hash(), Aunts: tree.prove(int(at)).Aunts})
	}
	return landmarks
}

var errUnprovenIndex = errors.New("nothing proves the transaction's index")

// verifyIndex is for a transaction whose own proof holds.
func (tx *ProvenTx) verifyIndex(dataHash []byte) error {
	indexes := landmarkIndexes(tx.Proof.Index, tx.Proof.Total)
	if len(indexes) != len(tx.Landmarks) {
		return errUnprovenIndex
	}
	for i, landmark := range tx.Landmarks {
		leafHash := merkle.HashFromByteSlices([][]byte{landmark.TxHash})
		proof := merkle.Proof{Total: tx.Proof.Total, Index: indexes[i], LeafHash: leafHash, Aunts: landmark.Aunts}
		if proof.ValidateBasic() != nil || proof.Verify(dataHash, landmark.TxHash) != nil {
			return errUnprovenIndex
		}
	}
	return nil
}
