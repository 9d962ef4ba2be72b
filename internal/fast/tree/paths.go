package tree

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
)

// paths are some leaves of a data chunk, and the nodes above them, each with both of its children's hashes. That is all that it takes
// to read those leaves and to write them again, in a tenth of the chunk's memory, and all in one stretch of it. They are:
//
//	the length of the next line,
//	for each leaf: its slot, version, key and value,
//	a bit for each slot of an inner node, and each of those as a [junction],
//	a checksum.
type paths []byte

// get returns nil if no path leads to the key.
func (p paths) get(key []byte) []byte {
	all := decoder{rest: p}
	for d := (decoder{rest: all.field()}); d.more(); {
		if _, l := decodePathEnd(&d); bytes.Equal(l.key, key) {
			return l.value
		}
	}
	return nil
}

type pathEnd struct {
	version    int64
	key, value []byte
}

func decodePathEnd(d *decoder) (slot uint16, _ pathEnd) {
	return uint16(d.number()), pathEnd{d.number(), d.field(), d.field()}
}

// A junction is an inner node: the hashes of its children, its version, its height, its size, and its right child's slot.
type junction [2*len(Hash{}) + 8 + 3]byte

func (j *junction) child(side int) *Hash { return (*Hash)(j[side*len(Hash{}):]) }
func (j *junction) version() int64       { return int64(binary.LittleEndian.Uint64(j[64:])) }
func (j *junction) setVersion(v int64)   { binary.LittleEndian.PutUint64(j[64:], uint64(v)) }
func (j *junction) setShape(s slot) {
	j[72], j[73], j[74] = byte(s.height), byte(s.tips), byte(s.right)
}
func (j *junction) right() uint16 { return uint16(j[74]) }

func (j *junction) hash() Hash {
	return innerHash(int8(j[72]), int64(j[73]), j.version(), j.child(0), j.child(1))
}

// A sketch is paths unpacked, by slot, to be worked on.
type sketch struct {
	inner, leaves slotSet
	changed       slotSet // and not hashed yet
	junctions     [2 * maxTips]junction
	ends          [2 * maxTips]pathEnd
	room          []byte
}

var sketches = sync.Pool{New: func() any { return new(sketch) }}

// unpack fails if the paths have changed since they were packed.
func (p paths) unpack() (*sketch, error) {
	if err := checkIntact(p); err != nil {
		return nil, err
	}
	s, all := sketches.Get().(*sketch), decoder{rest: p}
	for d := (decoder{rest: all.field()}); d.more(); {
		i, l := decodePathEnd(&d)
		s.leaves.add(i)
		s.ends[i] = l
	}
	s.inner = all.slots()
	for i := range s.inner.all {
		s.junctions[i] = junction(all.take(int64(len(junction{}))))
	}
	return s, nil
}

// forget drops what is no newer than a version. A node is as new as any below it, so what is left are paths still.
func (s *sketch) forget(version int64) {
	for i := range s.leaves.all {
		if s.ends[i].version <= version {
			s.leaves.remove(i)
			s.ends[i] = pathEnd{}
		}
	}
	for i := range s.inner.all {
		if s.junctions[i].version() <= version {
			s.inner.remove(i)
		}
	}
}

func (s *sketch) release() {
	for i := range s.leaves.all {
		s.ends[i] = pathEnd{}
	}
	s.inner, s.leaves, s.changed = slotSet{}, slotSet{}, slotSet{}
	sketches.Put(s)
}

// pack is good until the sketch is used again.
func (s *sketch) pack() paths {
	const head = binary.MaxVarintLen32
	b := slices.Grow(s.room[:0], head)[:head]
	for i := range s.leaves.all {
		l := &s.ends[i]
		b = appendField(appendField(appendNumber(append(b, byte(i)), l.version), l.key), l.value)
	}
	length := appendNumber(make([]byte, 0, head), len(b)-head)
	start := head - copy(b[head-len(length):], length)
	b = s.inner.appendTo(b)
	for i := range s.inner.all {
		b = append(b, s.junctions[i][:]...)
	}
	s.room = slices.Grow(b, crc32.Size)
	return appendChecksum(s.room[start:])
}

func (s *sketch) find(key []byte) (leaf uint16, found bool) {
	for i := range s.leaves.all {
		if bytes.Equal(s.ends[i].key, key) {
			return i, true
		}
	}
	return 0, false
}

func (s *sketch) dataBytes() (sum int) {
	for i := range s.leaves.all {
		sum += len(s.ends[i].key) + len(s.ends[i].value)
	}
	return sum
}

// toward returns the child of an inner node that leads to a slot.
func (s *sketch) toward(i, slot uint16) (child uint16, side int) {
	if right := s.junctions[i].right(); slot >= right {
		return right, 1
	}
	return i + 1, 0
}

// extend adds the path to one more leaf, if the chunk has what the sketch knows only by its hash. root is the hash that it began with.
func (s *sketch) extend(chunk *reading, leaf uint16, root Hash) error {
	i, want := uint16(0), &root
	for s.inner.has(i) {
		child, side := s.toward(i, leaf)
		i, want = child, s.junctions[i].child(side)
	}
	if s.trace(chunk, i, leaf) != *want {
		return damaged("a part of chunk %X has the wrong hash", root)
	}
	return nil
}

// trace copies the path from slot i down to a leaf, and derives the hash of the first from that of the last.
func (s *sketch) trace(chunk *reading, i, leaf uint16) (hash Hash) {
	if i == leaf {
		key, value, version := chunk.leaf(i)
		s.leaves.add(i)
		s.ends[i] = pathEnd{version, key, value}
		return leafHash(version, key, value)
	}
	j := &s.junctions[i]
	s.inner.add(i)
	j.setVersion(chunk.version(i))
	if j.setShape(chunk.slots[i]); leaf < j.right() {
		*j.child(0), *j.child(1) = s.trace(chunk, i+1, leaf), chunk.claimedHash(j.right())
	} else {
		*j.child(0), *j.child(1) = chunk.claimedHash(i+1), s.trace(chunk, j.right(), leaf)
	}
	if hash = j.hash(); chunk.groupSlots.has(i) && hash != chunk.claimedHash(i) {
		return Hash{}
	}
	return hash
}

// set gives a new value to one of the sketch's leaves.
func (s *sketch) set(leaf uint16, value []byte, version int64) {
	for i := uint16(0); i != leaf; i, _ = s.toward(i, leaf) {
		s.junctions[i].setVersion(version)
		s.changed.add(i)
	}
	s.ends[leaf].version, s.ends[leaf].value = version, value
	s.changed.add(leaf)
}

// seal hashes what has changed under a slot.
func (s *sketch) seal(i uint16) Hash {
	if l := &s.ends[i]; s.leaves.has(i) {
		return leafHash(l.version, l.key, l.value)
	}
	j := &s.junctions[i]
	for side, child := range [...]uint16{i + 1, j.right()} {
		if s.changed.has(child) {
			*j.child(side) = s.seal(child)
		}
	}
	return j.hash()
}

// hashes yields those that it has, which are of every child of its inner nodes.
func (s *sketch) hashes(yield func(uint16, *Hash) bool) {
	for i := range s.inner.all {
		if j := &s.junctions[i]; !yield(i+1, j.child(0)) || !yield(j.right(), j.child(1)) {
			return
		}
	}
}
