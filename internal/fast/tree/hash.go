package tree

import (
	"crypto/sha256"
	"encoding"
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
	var space [3 * sha256.BlockSize]byte
	valueHash := emptyHash
	if len(value) > 0 { // those of the bank's index have none
		valueHash = sha256.Sum256(value)
	}
	return sumInPlace(appendHash(appendField(appendHeader(space[:0], 0, 1, version), key), &valueHash))
}

func innerHash(height int8, size, version int64, left, right *Hash) Hash {
	var space [2 * sha256.BlockSize]byte
	return sumInPlace(appendHash(appendHash(appendHeader(space[:0], height, size, version), left), right))
}

// sumInPlace is sha256.Sum256 for a message whose spare room is all zeros. It pads the message there, and reads the sum from the
// digest's saved state, whose format Go keeps. That spares a node's hash two copies and a second call, which take a quarter of its time.
func sumInPlace(message []byte) Hash {
	const lengthBytes, magicBytes, stateBytes = 8, 4, 108
	padded := (len(message)+lengthBytes)/sha256.BlockSize*sha256.BlockSize + sha256.BlockSize
	if padded > cap(message) {
		return sha256.Sum256(message)
	}
	blocks := append(message, 0x80)[:padded]
	binary.BigEndian.PutUint64(blocks[padded-lengthBytes:], 8*uint64(len(message)))
	digest := sha256.New()
	digest.Write(blocks)
	state, _ := digest.(encoding.BinaryAppender).AppendBinary(make([]byte, 0, stateBytes)) // which never fails
	return Hash(state[magicBytes:])
}
