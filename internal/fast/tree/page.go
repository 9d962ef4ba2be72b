package tree

import (
	"bytes"
	"sort"
)

// A page is a chunk decoded. It holds next to no pointers, so a large cache of pages costs the garbage collector little.
//
// The tips of a page are its leaves or, in an index page, the chunks below it.
type page struct {
	*body
	revisions
	address *address // nil if no checkpoint has it yet; apart, so that places can outlive the page
}

// A body is what a page shares with those of its amendments.
type body struct {
	slots  []slot // the nodes, each followed by its left subtree and then its right
	keys   column // for each tip, its first key; an index page lacks that of its first tip
	values column
	below  []chunkRoot // only in an index page
	sizes  []int64     // by slot, only in an index page
	hashing
}

type slot struct {
	version     int64
	right       uint16 // the right child's slot; 0 in a tip
	first, tips uint16 // the range of tips below
	height      int8
}

// A chunkRoot is what a parent knows of a chunk.
type chunkRoot struct {
	address
	size   int64
	height int8
}

// A column is a list of byte strings, laid end to end.
type column struct {
	data []byte
	ends []uint32
}

func (c *column) at(i uint16) []byte { return c.data[c.start(int(i)):c.ends[i]:c.ends[i]] }

func (c *column) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return c.ends[i-1]
}

// extend copies the next strings of another column, until c has this many.
func (c *column) extend(from *column, count uint16) {
	start := from.start(len(c.ends))
	for _, end := range from.ends[len(c.ends):count] {
		c.ends = append(c.ends, uint32(len(c.data))+end-start)
	}
	c.data = append(c.data, from.data[start:from.start(int(count))]...)
}

func (c *column) add(b []byte) {
	c.data = append(c.data, b...)
	c.ends = append(c.ends, uint32(len(c.data)))
}

func (p *page) isIndex() bool { return p.below != nil }

// separator is an inner node's key. No hash covers it, so it is derived, never stored or sent.
func (p *page) separator(i uint16) []byte { return p.keys.at(p.slots[p.slots[i].right].first) }

// search returns the tip under slot i that would hold the key.
func (p *page) search(i uint16, key []byte) uint16 {
	s := p.slots[i]
	return s.first + uint16(sort.Search(int(s.tips)-1, func(n int) bool {
		return bytes.Compare(key, p.keys.at(s.first+uint16(n)+1)) < 0
	}))
}

// find returns the slot of the key's leaf in a data page.
func (p *page) find(key []byte) (leaf uint16, found bool) {
	tip := p.search(0, key)
	for right := p.slots[0].right; right != 0; right = p.slots[leaf].right {
		if leaf++; tip >= p.slots[right].first {
			leaf = right
		}
	}
	return leaf, bytes.Equal(key, p.keys.at(tip))
}

// has reports whether a slot is under slot i.
func (p *page) has(i, slot uint16) bool { return i == 0 || i <= slot && slot < i+2*p.slots[i].tips-1 }

// toward returns the child of slot i that leads to another slot.
func (p *page) toward(i, slot uint16) uint16 {
	if right := p.slots[i].right; slot >= right {
		return right
	}
	return i + 1
}

func (p *page) version(i uint16) int64 {
	if r := p.revision(i); r != nil {
		return r.version
	}
	return p.slots[i].version
}

func (p *page) leaf(i uint16) (key, value []byte, version int64) {
	return p.keys.at(p.slots[i].first), p.value(i), p.version(i)
}

func (p *page) value(leaf uint16) []byte {
	if r := p.revision(leaf); r != nil {
		return p.data[r.start:r.end:r.end]
	}
	return p.values.at(p.slots[leaf].first)
}

func (p *page) size(i uint16) int64 {
	if p.isIndex() {
		return p.sizes[i]
	}
	return int64(p.slots[i].tips)
}

func (p *page) place(i uint16) place {
	if s := p.slots[i]; s.right == 0 && p.isIndex() {
		return place{chunk: &p.below[s.first].address}
	}
	if p.address == nil {
		return place{unsaved: p, slot: i}
	}
	return place{chunk: p.address, slot: i}
}

// node copies a verified slot out of the page, so that the page can leave the cache.
func (p *page) node(i uint16) *node {
	s := p.slots[i]
	if s.height > 0 {
		return newStub(p.hash(i), s.height, p.size(i), p.place(i))
	}
	leaf := newLeaf(p.leaf(i))
	leaf.hash, leaf.hashed = p.hash(i), true
	return leaf
}

// memoryBytes counts the hashes whether or not they have been derived yet.
func (p *page) memoryBytes() int64 {
	const fixed, perSlot, perChunk = 370, 16 + 16 + 4, 112 + 16
	return p.ownBytes() + int64(fixed+len(p.keys.data)+len(p.values.data)+len(p.slots)*perSlot+cap(p.below)*perChunk)
}

// ownBytes leaves out the body.
func (p *page) ownBytes() int64 { return int64(pageBytes + len(p.list)*revisionBytes + len(p.data)) }
