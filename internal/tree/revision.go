package tree

import (
	"cmp"
	"math/bits"
	"slices"
)

// Most writes give a new value to a key that exists, which leaves the tree's shape alone. Such a write makes no nodes within
// a data chunk. It makes a new page, which shares the body of the last, and lists the slots in which it differs. So however
// much of a chunk is written, the garbage collector has a handful of objects to mark.
type revisions struct {
	revised slotSet
	list    []revision // in the order of their slots
	data    []byte     // the leaves' values
}

type revision struct {
	version    int64
	hash       Hash
	start, end uint32
}

const (
	// Each write copies the list, so a long one is merged into a new body.
	mostRevisions = 40
	// A page that has been written to stays in memory. For a larger one, a path of nodes is cheaper.
	largestRevisedBytes = 128 << 10
	revisionBytes       = 48
)

// A slotSet has a bit for each slot of a page.
type slotSet [2 * maxTips / 64]uint64

func (s *slotSet) add(i uint16)      { s[i/64] |= 1 << (i % 64) }
func (s *slotSet) has(i uint16) bool { return s[i/64]&(1<<(i%64)) != 0 }

// before counts the members that are less than i.
func (s *slotSet) before(i uint16) (count int) {
	for _, word := range s[:i/64] {
		count += bits.OnesCount64(word)
	}
	return count + bits.OnesCount64(s[i/64]&(1<<(i%64)-1))
}

func (s *slotSet) all(yield func(uint16) bool) {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint16(64*w + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// revision returns nil if the slot is as the body has it.
func (r *revisions) revision(i uint16) *revision {
	if !r.revised.has(i) {
		return nil
	}
	return &r.list[r.revised.before(i)]
}

// revise returns a data page with a new value in a verified leaf, and hashed. It leaves p as it was.
func (p *page) revise(leaf uint16, value []byte, version int64) *page {
	next, path := &page{body: p.body, origin: cmp.Or(p.address, p.origin), patched: p.patched}, p.pathTo(leaf, make([]uint16, 0, span+1))
	next.revised = p.revised
	for _, i := range path {
		next.revised.add(i)
		next.patched.add(i)
	}
	size := len(p.data) + len(value)
	if old := p.revision(leaf); old != nil {
		size -= int(old.end - old.start)
	}
	next.list, next.data = make([]revision, 0, next.revised.before(uint16(len(p.slots)))), make([]byte, 0, size)
	for i := range next.revised.all {
		r, start := revision{}, uint32(len(next.data))
		if old := p.revision(i); i == leaf {
			next.data = append(next.data, value...)
		} else if old != nil {
			r, next.data = *old, append(next.data, p.data[old.start:old.end]...)
		}
		r.start, r.end = start, uint32(len(next.data))
		next.list = append(next.list, r)
	}
	for _, i := range slices.Backward(path) {
		r := next.revision(i)
		r.version = version
		r.hash = next.deriveHash(i)
	}
	if len(next.list) > mostRevisions {
		return next.merged()
	}
	return next
}

// stub is called at most once for an unsaved page, before anyone else has that.
func (p *page) stub() *node {
	n := &node{hash: p.hash(0), hashed: true, height: p.slots[0].height, size: p.size(0)}
	p.root.unsaved = p
	n.place.Store(&p.root)
	return n
}

// pathTo appends the slots from the root down to this one.
func (p *page) pathTo(slot uint16, path []uint16) []uint16 {
	for i := uint16(0); i != slot; i = p.toward(i, slot) {
		path = append(path, i)
	}
	return append(path, slot)
}

// merged returns the same page with no revisions.
func (p *page) merged() *page {
	b := &body{leaves: p.leaves, slots: slices.Clone(p.slots), keys: p.keys}
	b.copyFrom(&p.hashing)
	for i := range p.revised.all {
		if s := p.slots[i]; s.height > 0 {
			b.hashes[i-s.first] = p.hash(i)
		}
	}
	p.mergeInto(b)
	return &page{body: b, origin: p.origin, patched: p.patched}
}

// mergeInto gives a body the page's versions, and a copy of its values.
func (p *page) mergeInto(b *body) {
	size := len(p.values.data)
	for i := range p.revised.all {
		if b.slots[i].version = p.version(i); p.slots[i].height == 0 {
			size += len(p.value(i)) - len(p.values.at(p.slots[i].first))
		}
	}
	values := column{make([]byte, 0, size), make([]uint32, 0, len(p.values.ends))}
	for i := range p.revised.all {
		if s := p.slots[i]; s.height == 0 {
			values.extend(&p.values, s.first)
			values.add(p.value(i))
		}
	}
	values.extend(&p.values, p.slots[0].tips)
	b.values = values
}
