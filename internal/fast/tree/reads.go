package tree

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
)

// recentReads lets a block use what other cores have just read of the same state, for its checks or ahead of its execution.
// A read is filed under the hash of its tree, so nothing ever makes one untrue. A later read may take its place.
type recentReads [1 << 16]atomic.Pointer[recentRead]

// A recentRead has room for an account, and no pointers. It does not change.
type recentRead struct {
	root           Hash
	keyEnd, allEnd uint8
	found          bool
	data           [221]byte
}

var readsSeed = maphash.MakeSeed()

// get is [chunks.get], remembered.
func (r *recentReads) get(c *chunks, root *node, key []byte) ([]byte, error) {
	if root == nil || !root.hashed {
		return c.get(root, key)
	}
	place := &r[(maphash.Bytes(readsSeed, key)^binary.BigEndian.Uint64(root.hash[:]))%uint64(len(r))]
	if known := place.Load(); known != nil && known.root == root.hash && bytes.Equal(known.data[:known.keyEnd], key) {
		if !known.found {
			return nil, nil
		}
		return known.data[known.keyEnd:known.allEnd:known.allEnd], nil
	}
	value, err := c.get(root, key)
	if size := len(key) + len(value); err == nil && size <= len(recentRead{}.data) {
		read := &recentRead{root: root.hash, keyEnd: uint8(len(key)), allEnd: uint8(size), found: value != nil}
		copy(read.data[copy(read.data[:], key):], value)
		place.Store(read)
	}
	return value, err
}
