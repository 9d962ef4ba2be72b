package tree

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A node is a part of a tree that is held in memory. Until it is hashed it belongs to the working version, which changes
// it in place. From then on what it stands for is fixed and versions share it, but an inner node can still pass between two
// forms, under the eyes of readers: linked to its children, or a stub that only knows its place in a chunk.
//
// It takes two lines of the processor's cache. A walk needs only the first, and a parent that is hashed only the second.
// There are millions, and each pointer costs the garbage collector a wait for memory. So keys and values lie within them if they can.
type node struct {
	left, right shared[node] // nil in a leaf and in a stub
	prefix      prefix       // of an inner node's key, which is the first on its right; most keys are no longer
	data        *byte        // a leaf's key and value, or an inner node's key if that is longer

	keyLength, dataLength uint32

	place   shared[place] // nil until a chunk or a page holds the node
	version int64
	size    int64
	hash    Hash
	height  int8
	hashed  bool
	keyless bool // and without its version, as a stub is until it is first linked
}

// shared is an [atomic.Pointer] that its owner may set plainly until others can see it. An atomic store waits for all the
// processor's earlier stores, and those to a new node are to memory that is in no cache.
type shared[T any] struct{ unshared *T }

func (s *shared[T]) word() *unsafe.Pointer { return (*unsafe.Pointer)(unsafe.Pointer(&s.unshared)) }
func (s *shared[T]) Load() *T              { return (*T)(atomic.LoadPointer(s.word())) }
func (s *shared[T]) Swap(to *T) *T         { return (*T)(atomic.SwapPointer(s.word(), unsafe.Pointer(to))) }

// A place is a slot of a chunk on disk, or of a page or an amendment that no checkpoint has yet. All the places in a chunk share its address.
type place struct {
	chunk     *address
	unsaved   *page
	amendment *amendment // has only slot 0
	slot      uint16
}

// kept returns a place that holds on to nothing more: a chunk's address may be part of its parent's page.
func (at place) kept() place {
	if at.slot == 0 && at.chunk != nil {
		at.chunk = new(*at.chunk)
	}
	return at
}

// What the allocator spends on each.
const (
	nodeBytes    = 128
	placeBytes   = 32
	pageBytes    = 80
	addressBytes = 96
)

// newLeaf makes one object, unless the key and the value are long.
func newLeaf(key, value []byte, version int64) (n *node) {
	switch length := len(key) + len(value); {
	case length <= 48:
		n = withRoom[[48]byte]()
	case length <= 128:
		n = withRoom[[128]byte]()
	case length <= 256:
		n = withRoom[[256]byte]()
	case length <= 384:
		n = withRoom[[384]byte]()
	default:
		n = &node{data: unsafe.SliceData(make([]byte, length))}
	}
	n.keyLength, n.dataLength, n.version, n.size = uint32(len(key)), uint32(len(key)+len(value)), version, 1
	copy(n.key(), key)
	copy(n.value(), value)
	return n
}

func withRoom[Bytes any]() *node {
	both := new(struct {
		node
		room Bytes
	})
	both.data = (*byte)(unsafe.Pointer(&both.room))
	return &both.node
}

func newInner(key []byte, left, right *node, version int64) *node {
	n := &node{version: version}
	n.setKey(key)
	n.link(left, right)
	return n
}

// newStub makes one object, for the collector's sake. It copies the address of a chunk's root, which may be part of its parent's page.
func newStub(hash Hash, height int8, size int64, at place) *node {
	type stub struct {
		node
		at place
	}
	var s *stub
	if at.slot == 0 && at.chunk != nil {
		root := &struct {
			stub
			chunk address
		}{chunk: *at.chunk}
		s, at.chunk = &root.stub, &root.chunk
	} else {
		s = new(stub)
	}
	s.hash, s.hashed, s.keyless, s.height, s.size, s.at = hash, true, true, height, size, at
	s.place.unshared = &s.at
	return &s.node
}

func (n *node) key() []byte {
	if n.data == nil {
		return n.prefix[:n.keyLength:n.keyLength]
	}
	return unsafe.Slice(n.data, n.keyLength)
}

func (n *node) value() []byte { return unsafe.Slice(n.data, n.dataLength)[n.keyLength:] }

// setKey gives an inner node a copy.
func (n *node) setKey(key []byte) {
	if n.prefix, n.data, n.keyLength = prefixOf(key), nil, uint32(len(key)); len(key) > len(n.prefix) {
		n.data = unsafe.SliceData(bytes.Clone(key))
	}
}

// A prefix is a key's first bytes, and then zeros. The keys of the SDK's indexes have over eight in common.
type prefix [32]byte

func prefixOf(key []byte) (p prefix) {
	copy(p[:], key)
	return p
}

// hasOnLeft reports where a key, which has that prefix, belongs under an inner node.
func (n *node) hasOnLeft(key []byte, p prefix) bool {
	for at := 0; at < len(p); at += 8 {
		if theirs, own := binary.BigEndian.Uint64(p[at:]), binary.BigEndian.Uint64(n.prefix[at:]); theirs != own {
			return theirs < own
		}
	}
	return bytes.Compare(key, n.key()) < 0
}

// link is for a node of the working version.
func (n *node) link(left, right *node) {
	n.left.unshared, n.right.unshared = left, right
	n.height, n.size = above(left, right)
}

func above(left, right *node) (height int8, size int64) {
	return max(left.height, right.height) + 1, left.size + right.size
}

// linked returns the children, unless n is a leaf or a stub.
func (n *node) linked() (left, right *node, ok bool) {
	left, right = n.left.Load(), n.right.Load()
	return left, right, left != nil && right != nil
}

// toward follows links to the leaf or the stub under which the key belongs.
func (n *node) toward(key []byte) *node {
	for p := prefixOf(key); ; {
		switch left, right, ok := n.linked(); {
		case !ok:
			return n
		case n.hasOnLeft(key, p):
			n = left
		default:
			n = right
		}
	}
}

// unlink makes n a stub, and returns the children that it had.
func (n *node) unlink(at place) (left, right *node) {
	n.place.Swap(&at)
	return n.left.Swap(nil), n.right.Swap(nil)
}

// seal hashes what is new under n, on 2^forks goroutines. It needs no disk, since stubs know their hashes.
func (n *node) seal(forks int) {
	if n.hashed {
		return
	}
	n.hashed = true
	if n.height == 0 {
		n.hash = leafHash(n.version, n.key(), n.value())
		return
	}
	left, right, _ := n.linked()
	if forks > 0 && !left.hashed && !right.hashed {
		sealBoth(left, right, forks-1)
	} else {
		left.seal(forks)
		right.seal(forks)
	}
	n.hash = innerHash(n.height, n.size, n.version, &left.hash, &right.hash)
}

func sealBoth(left, right *node, forks int) {
	var other sync.WaitGroup
	other.Go(func() { left.seal(forks) })
	right.seal(forks)
	other.Wait()
}

func hashOf(root *node) Hash {
	if root == nil {
		return emptyHash
	}
	return root.hash
}

func sizeOf(root *node) int64 {
	if root == nil {
		return 0
	}
	return root.size
}
