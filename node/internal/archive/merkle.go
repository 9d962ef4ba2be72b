package archive

import (
	"crypto/sha256"

	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
)

// A merkleTree is CometBFT's, by levels from the leaves up. CometBFT proves all leaves or none, and few of a busy block's are wanted.
type merkleTree [][][sha256.Size]byte

// merkleTreeOf has each leaf appended to a buffer.
func merkleTreeOf(count int, appendLeaf func(b []byte, index int) []byte) merkleTree {
	const leafPrefix, innerPrefix = 0, 1
	level, b := make([][sha256.Size]byte, count), make([]byte, 0, 256)
	for i := range level {
		b = appendLeaf(append(b[:0], leafPrefix), i)
		level[i] = sha256.Sum256(b)
	}
	tree := merkleTree{level}
	for len(level) > 1 {
		above := make([][sha256.Size]byte, (len(level)+1)/2)
		for i := range above {
			if above[i] = level[2*i]; 2*i+1 < len(level) { // or else it moves up as it is
				above[i] = sha256.Sum256(append(append(append(b[:0], innerPrefix), level[2*i][:]...), level[2*i+1][:]...))
			}
		}
		tree, level = append(tree, above), above
	}
	return tree
}

func (t merkleTree) prove(index int) cmtcrypto.Proof {
	proof := cmtcrypto.Proof{Total: int64(len(t[0])), Index: int64(index), LeafHash: t[0][index][:], Aunts: make([][]byte, 0, len(t))}
	for height, level := range t {
		if sibling := index>>height ^ 1; sibling < len(level) {
			proof.Aunts = append(proof.Aunts, level[sibling][:])
		}
	}
	return proof
}
