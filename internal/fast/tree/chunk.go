package tree

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// A tree is cut into chunks by height alone, so every node cuts it alike, and a chunk's content follows from its root's hash.
//
// A data chunk is a whole subtree no higher than span. On the wire it is:
//
//	root's height, number of leaves,
//	for each node, parents first: 2*version+1, or for a leaf 2*version, key's length, value's length,
//	all keys, all values                                                   (the last two lines compressed)
//
// On disk that follows hashesMark and the hashes of its groups, if it has several. Earlier releases kept none.
//
// An index chunk holds the next span heights of inner nodes. On the wire it is:
//
//	for each node, parents first: height, size, version, and if it is at the bottom, its children's hashes.
//
// On disk that is followed by where each child lies, its height, its size and its first key. Those stay off the wire because
// the root's hash does not bind them: a peer could move size from one child to its sibling. They come from the children.
const (
	span       = 6
	maxTips    = 1 << span
	maxHeight  = 90   // of a balanced tree with 2^63 leaves
	hashesMark = 0xff // is no height
	maxVersion = math.MaxInt64 / 2
)

// level is 0 for the root of a data chunk, 1 for the index above it, and so on.
func level(rootHeight int8) int8 { return (rootHeight - 1) / span }

// atBottom reports whether a node of an index chunk has chunks for children. It asks only the node's own height, which is
// hashed. Were it to ask the children's, a peer could cut elsewhere and still match the hash.
func atBottom(height, rootHeight int8) bool { return height <= level(rootHeight)*span+1 }

func isIndexChunk(chunk []byte) bool {
	return len(chunk) > 0 && chunk[0] > span && chunk[0] != hashesMark
}

// hashesHeader leaves room for the numbers that follow it.
func hashesHeader(groupHashes []byte) []byte {
	b := make([]byte, 0, len(groupHashes)+8)
	if len(groupHashes) == 0 {
		return b
	}
	return appendField(append(b, hashesMark), groupHashes)
}

// cutHashesHeader returns nothing if that is malformed.
func cutHashesHeader(stored []byte) (groupHashes, wire []byte) {
	if len(stored) == 0 || stored[0] != hashesMark {
		return nil, stored
	}
	d := decoder{rest: stored[1:]}
	groupHashes = d.field()
	return groupHashes, d.rest
}

// dataEncoder collects a data chunk's nodes, parents first.
type dataEncoder struct {
	groupHashes, shape, keys, values, chunk []byte
}

func (e *dataEncoder) inner(version int64) { e.shape = appendNumber(e.shape, 2*version+1) }

func (e *dataEncoder) leaf(key, value []byte, version int64) {
	e.shape = appendNumber(appendNumber(appendNumber(e.shape, 2*version), len(key)), len(value))
	e.keys, e.values = append(e.keys, key...), append(e.values, value...)
}

// finish returns the chunk, which lasts until e makes another.
func (e *dataEncoder) finish(height int8, leaves int64) []byte {
	e.shape = append(append(e.shape, e.keys...), e.values...)
	e.chunk = appendCompressed(appendNumber(appendNumber(append(e.chunk[:0], hashesHeader(e.groupHashes)...), height), leaves), e.shape)
	return e.chunk
}

func (e *dataEncoder) reset() {
	e.groupHashes, e.shape, e.keys, e.values = e.groupHashes[:0], e.shape[:0], e.keys[:0], e.values[:0]
}

// decodeWire reads a chunk as peers send it.
func decodeWire(chunk []byte) (*page, error) {
	if !isIndexChunk(chunk) {
		p := &page{body: &body{}}
		return p, p.decode(nil, chunk)
	}
	d := decoder{rest: chunk}
	return decodeIndex(&d), d.end()
}

// appendUncompressed adds a data page as it can be sent. Whoever gets it compresses it, and spares a validator that work.
func (p *page) appendUncompressed(b []byte) []byte {
	e := dataEncoders.Get().(*dataEncoder)
	defer dataEncoders.Put(e)
	defer e.reset()
	for i, s := range p.slots {
		if s.height == 0 {
			e.leaf(p.leaf(uint16(i)))
		} else {
			e.inner(p.version(uint16(i)))
		}
	}
	return appendAll(b, []byte{byte(p.slots[0].height), byte(p.slots[0].tips), 0}, e.shape, e.keys, e.values)
}

// decodeStoredData takes a nil patch for none. It uses the body again.
func decodeStoredData(w *workspace, into *body, whole, patch []byte) (*page, error) {
	groupHashes, wire := cutHashesHeader(whole)
	p := &page{body: into}
	err := p.decode(w.unpacked[:], wire)
	if err == nil && patch != nil {
		if groupHashes, err = p.readPatch(patch, w.revisions[:]); err == nil {
			p.merge()
		}
	}
	if err != nil {
		return nil, err
	}
	return p, p.takeGroupHashes(groupHashes)
}

// decodeStoredIndex reads an index chunk as it lies on disk.
func decodeStoredIndex(chunk []byte) (*page, error) {
	d := decoder{rest: chunk}
	p := decodeIndex(&d)
	p.keys = column{make([]byte, 0, len(d.rest)/2), make([]uint32, 0, len(p.below))}
	for i := range p.slots {
		if s := &p.slots[i]; s.right == 0 && !d.failed {
			child := &p.below[s.first]
			*child = decodeChunkRoot(&d, child.hash)
			s.height, p.sizes[i] = child.height, child.size
			p.keys.add(d.field())
		}
	}
	return p, d.end()
}

// wireForm cuts a stored chunk down to what is sent.
func wireForm(stored []byte) []byte {
	if !isIndexChunk(stored) {
		_, wire := cutHashesHeader(stored)
		return wire
	}
	d := decoder{rest: stored}
	decodeIndex(&d)
	return stored[:len(stored)-len(d.rest)]
}

// storedForm is what an importer keeps of a verified chunk. It uses room if that fits.
func storedForm(room, wire []byte, p *page) []byte {
	if isIndexChunk(wire) {
		return wire
	}
	d := decoder{rest: wire}
	_, _ = d.height(), d.number()
	header := hashesHeader(p.appendGroupHashes(make([]byte, 0, groupHashesBytes)))
	return appendAll(room[:0], header, wire[:len(wire)-len(d.rest)], tighten(d.rest))
}

// appendChild adds what only the disk holds of an index chunk's next child.
func appendChild(b []byte, child chunkRoot, firstKey []byte) []byte {
	return appendField(appendChunkRoot(b, child), firstKey)
}

// patchedMark is added to the height of a chunk that is a patch. Its base follows.
const patchedMark = 128

func appendChunkRoot(b []byte, c chunkRoot) []byte {
	if b = appendExtent(b, c.extent); !c.isPatch() {
		return appendNumber(appendNumber(b, c.height), c.size)
	}
	return appendExtent(appendNumber(appendNumber(b, patchedMark+int(c.height)), c.size), c.base)
}

func decodeChunkRoot(d *decoder, hash Hash) chunkRoot {
	at, height, size := location{extent: decodeExtent(d)}, d.number(), d.number()
	if height >= patchedMark {
		at.base, height = decodeExtent(d), height-patchedMark
		d.require(height <= span)
	}
	d.require(height <= maxHeight)
	return chunkRoot{address{at, hash}, size, int8(min(height, maxHeight))}
}

func appendExtent(b []byte, e extent) []byte {
	b = appendNumber(appendNumber(appendNumber(b, e.offset), e.length), e.checksum)
	return appendNumber(appendNumber(b, e.tailOffset), e.tailLength)
}

func decodeExtent(d *decoder) extent {
	e := extent{offset: d.number(), length: d.uint32(), checksum: d.uint32(), tailOffset: d.number(), tailLength: d.uint32()}
	d.require(e.tailLength <= e.length)
	return e
}

// decode reads a data chunk into a body, whose lists it uses again.
func (b *body) decode(room, chunk []byte) error {
	header := decoder{rest: chunk}
	height, leaves := int8(header.upTo(span)), int(header.upTo(maxTips))
	if header.failed || leaves == 0 {
		return errMalformed
	}
	unpacked, err := decompressInto(room, header.rest)
	if err != nil {
		return err
	}
	slots := slices.Grow(b.slots[:0], 2*leaves-1)[:2*leaves-1]
	keyEnds, valueEnds := slices.Grow(b.keys.ends[:0], leaves)[:leaves], slices.Grow(b.values.ends[:0], leaves)[:leaves]
	keyBytes, valueBytes, rest, ok := decodeShape(unpacked, slots, keyEnds, valueEnds)
	if !ok {
		return errMalformed
	}
	d := decoder{rest: rest}
	b.slots, b.keys, b.values = slots, column{d.take(keyBytes), keyEnds}, column{d.take(valueBytes), valueEnds}
	d.require(slots[0].height == height)
	return d.end()
}

// decodeShape fills in the three lists. It runs for each key that is read of a chunk, so it does without a [decoder].
func decodeShape(b []byte, slots []slot, keyEnds, valueEnds []uint32) (keyBytes, valueBytes int64, rest []byte, ok bool) {
	at, leaves := 0, 0
	number := func() (n uint64) {
		for shift := uint(0); at < len(b) && (shift < 63 || b[at] == 0); shift += 7 {
			c := b[at]
			if at, n = at+1, n|uint64(c&0x7f)<<(shift&63); c < 0x80 {
				return n
			}
		}
		at = len(b) + 1
		return 0
	}
	for i := range slots {
		if 2*leaves > i || leaves >= len(keyEnds) { // the tree is complete already
			return 0, 0, nil, false
		}
		tag := number()
		if slots[i] = (slot{version: int64(tag / 2), first: uint16(leaves), tips: uint16(^tag & 1)}); tag%2 == 0 {
			key, value := number(), number()
			if key|value > math.MaxUint32 {
				return 0, 0, nil, false
			}
			keyBytes, valueBytes = keyBytes+int64(key), valueBytes+int64(value)
			keyEnds[leaves], valueEnds[leaves] = uint32(keyBytes), uint32(valueBytes)
			leaves++
		}
	}
	if at > len(b) || leaves != len(keyEnds) {
		return 0, 0, nil, false
	}
	for i := len(slots) - 1; i >= 0; i-- {
		if s := &slots[i]; s.tips == 0 {
			s.right = uint16(i) + 2*slots[i+1].tips
			left, right := &slots[i+1], &slots[s.right]
			s.tips, s.height = left.tips+right.tips, max(left.height, right.height)+1
		}
	}
	return keyBytes, valueBytes, b[at:], true
}

func decodeIndex(d *decoder) *page {
	p := &page{body: &body{slots: make([]slot, 0, 2*maxTips-1), sizes: make([]int64, 2*maxTips-1), below: make([]chunkRoot, 0, maxTips)}}
	var read func(parentHeight int8)
	read = func(parentHeight int8) {
		i, first := len(p.slots), uint16(len(p.below))
		height, size, version := d.height(), d.number(), d.number()
		s := slot{height: height, version: version, first: first}
		p.slots = append(p.slots, s)
		if d.require(height < parentHeight); d.failed {
			return
		}
		p.sizes[i] = size
		if atBottom(s.height, p.slots[0].height) {
			s.right = uint16(i + 2)
			p.slots = append(p.slots, slot{first: first, tips: 1}, slot{first: first + 1, tips: 1})
			p.below = append(p.below, chunkRoot{address: address{hash: d.hash()}}, chunkRoot{address: address{hash: d.hash()}})
		} else {
			read(s.height)
			s.right = uint16(len(p.slots))
			read(s.height)
		}
		s.tips = uint16(len(p.below)) - first
		p.slots[i] = s
	}
	read(maxHeight + 1)
	d.require(p.slots[0].height > span)
	return p
}

// checkOrder refuses a data page whose keys do not ascend.
func (p *page) checkOrder() error {
	for i := uint16(1); int(i) < len(p.keys.ends); i++ {
		if bytes.Compare(p.keys.at(i-1), p.keys.at(i)) >= 0 {
			return errOutOfOrder
		}
	}
	return nil
}

var errOutOfOrder = errors.New("keys out of order")
