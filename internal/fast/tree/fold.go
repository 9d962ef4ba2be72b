package tree

import (
	"errors"
	"hash/crc32"
)

// A new key, or a removal, turns its way through a data chunk into nodes, and so would every later write there. On a chain that opens
// accounts those come to millions, which each collection of garbage must visit. So once a batch is written they are folded up: into
// a base that is only in memory, on which amendments rest as they would on a chunk of the disk. See journal/store-room-to-collect.md.

// largestFoldedBytes of keys and values are copied again by each batch that adds a key to them.
const largestFoldedBytes = largestRevisedBytes / 2

var errTooLargeToFold = errors.New("too large to fold")

// opened is what a batch has added to [memoryCost.grown] within data chunks, and what that has taken the place of.
// Once those chunks are folded, only the version before holds either.
type opened struct{ nodes, amendments int64 }

// fold changes a tree of the working version in place. It leaves one alone that is a single chunk.
func (e *editor) fold(root *node) {
	if root != nil && root.height > span && e.foldUnder(root) {
		freed := e.opened.nodes + e.opened.amendments
		e.cost.grown, e.cost.replaced = e.cost.grown-freed, e.cost.replaced+freed
	}
}

// foldUnder reports whether it has folded all that has changed under a node of the index.
func (e *editor) foldUnder(n *node) (all bool) {
	if n.hashed {
		return true
	}
	all = true
	for _, child := range [...]**node{&n.left.unshared, &n.right.unshared} {
		switch {
		case n.height > span+1:
			all = e.foldUnder(*child) && all
		case amendable(*child) == nil:
			// After a failure the nodes stay. It means nothing if a checkpoint has moved a stub, and otherwise the next will meet it.
			if stub, err := e.foldChunk(*child); err == nil {
				*child = stub
			} else {
				all = false
			}
		}
	}
	return all
}

func (e *editor) foldChunk(n *node) (*node, error) {
	n.seal(0)
	parts := dataEncoders.Get().(*dataEncoder)
	defer dataEncoders.Put(parts)
	defer parts.reset()
	if err := (saver{chunks: e.chunks, mostBytes: largestFoldedBytes}).addData(parts, subtree{node: n}, 0, new([]*page)); err != nil {
		return nil, err
	}
	header, roomForChecksum := []byte{byte(n.height), byte(n.size), 0}, make([]byte, crc32.Size)
	base := appendAll(nil, hashesHeader(parts.groupHashes), header, parts.shape, parts.keys, parts.values, roomForChecksum)
	of := &loan{address: address{hash: n.hash}, base: appendChecksum(cutChecksum(base))}
	of.until.Store(e.version)
	a := newAmendment(n, n.hash, of, e.version)
	e.cost.grown += a.ownBytes() + of.memoryBytes()
	return a.stub, nil
}

// page decodes the chunk that a loan is of.
func (l *loan) page(load func(address) (*page, error)) (*page, error) {
	if l.base == nil {
		return load(l.address)
	}
	if err := checkIntact(l.base); err != nil {
		return nil, err
	}
	groupHashes, wire := cutHashesHeader(cutChecksum(l.base))
	p := &page{body: new(body), address: &l.address}
	if err := p.decode(nil, wire); err != nil {
		return nil, err
	}
	if err := p.takeGroupHashes(groupHashes); err != nil {
		return nil, err
	}
	return p, p.verify(0)
}
