package tree

import (
	"crypto/sha256"
	"encoding/binary"
)

// Hash is a SHA-256 hash. The hash of a chunk's root is the chunk's name.
type Hash = [sha256.Size]byte

var emptyHash = sha256.Sum256(nil)

// appendHeader begins what IAVL hashes for a node.
func appendHeader(b []byte, height int8, size, version int64) []byte {
	b = binary.AppendVarint(b, int64(height))
	b = binary.AppendVarint(b, size)
	return binary.AppendVarint(b, version)
}

func appendHash(b []byte, h *Hash) []byte { return append(append(b, sha256.Size), h[:]...) }

func leafHash(version int64, key, value []byte) Hash {
	var space [192]byte
	valueHash := emptyHash
	if len(value) > 0 { // those of the bank's index have none
		valueHash = sha256.Sum256(value)
	}
	return sha256.Sum256(appendHash(appendField(appendHeader(space[:0], 0, 1, version), key), &valueHash))
}

func innerHash(height int8, size, version int64, left, right *Hash) Hash {
	var space [96]byte
	return sha256.Sum256(appendHash(appendHash(appendHeader(space[:0], height, size, version), left), right))
}
