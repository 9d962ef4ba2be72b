package tree

import (
	"slices"
	"sync"
)

// A key is read and written without decoding its chunk into a page. The cache has two lighter forms for that: the base, which stays
// good however often the chunk is patched, and an excerpt, which has the patch and the keys that were written lately.

// An excerpt is the length of some [paths], those, and an [outline].
type excerpt []byte

func newExcerpt(p paths, o outline) excerpt {
	return slices.Concat[[]byte](appendNumber(nil, len(p)), p, o)
}

func (x excerpt) parts() (paths, outline) {
	d := decoder{rest: x}
	p := d.field()
	return p, d.rest
}

// An outline is all that the next patch needs of a data chunk: the slots of its leaves, those of its groups, its patch, and a checksum.
// A chunk that is whole has a patch of no slots there.
type outline []byte

func (o outline) parts() (leaves, groups slotSet, patch []byte) {
	d := decoder{rest: cutChecksum(o)}
	leaves, groups = d.slots(), d.slots()
	return leaves, groups, d.rest
}

// excerpt returns nothing for a whole chunk that has not been written to lately, and for any that the cache lacks.
func (c *chunks) excerpt(at *address) (paths, outline) {
	_, x := c.cache.get(at.as(asExcerpt))
	return excerpt(x).parts()
}

// base returns a data chunk as it was last saved whole, uncompressed.
func (c *chunks) base(at *address) ([]byte, error) {
	if _, base := c.cache.get(at.as(asBase)); base != nil {
		return base, nil
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	stored, err := c.readInto(w.whole[:], at.whole())
	if err != nil {
		return nil, err
	}
	base, err := unpackBase(w.unpacked[:], stored)
	if err != nil {
		return nil, damaged("the chunk at byte %d: %w", at.whole().offset, err)
	}
	c.cache.fill(entry{label: at.as(asBase), bytes: base})
	return base, nil
}

func unpackBase(room, stored []byte) ([]byte, error) {
	_, wire := cutHashesHeader(stored)
	d := decoder{rest: wire}
	_, _ = d.height(), d.number()
	body, err := decompressInto(room, d.rest)
	return slices.Concat(stored[:len(stored)-len(d.rest)], []byte{0}, body), err
}

// asBase is for a page whose root has been verified.
func (p *page) asBase() []byte {
	return p.appendUncompressed(hashesHeader(p.appendGroupHashes(make([]byte, 0, groupHashesBytes))))
}

// A reading is a data chunk that is being looked at. Its keys and values point into the base and the patch, and so outlive it.
// Nothing of it is verified but their checksums.
type reading struct {
	page
	at    *address
	patch []byte
	// These two are set by prepare.
	outline    outline
	groupSlots slotSet

	room [2 * maxTips]revision
}

var readings = sync.Pool{New: func() any { return &reading{page: page{body: &body{}}} }}

// look takes the chunk's outline if that is at hand.
func (c *chunks) look(at *address, known outline) (*reading, error) {
	return c.lookOver(at, known, nil)
}

// lookOver also takes its base, if that is only in memory.
func (c *chunks) lookOver(at *address, known outline, base []byte) (_ *reading, err error) {
	_, _, patch := known.parts()
	if known == nil && at.isPatch() {
		if patch, err = c.read(at.extent); err != nil {
			return nil, err
		}
	}
	if base == nil {
		if base, err = c.base(at); err != nil {
			return nil, err
		}
	}
	r := readings.Get().(*reading)
	r.at, r.patch, r.outline, r.revisions = at, patch, known, revisions{}
	groupHashes, wire := cutHashesHeader(base)
	if err = r.decode(nil, wire); err == nil && patch != nil {
		groupHashes, err = r.readPatch(patch, r.room[:])
	}
	if r.groupHashes = groupHashes; err == nil && known == nil && at.isPatch() {
		if err = r.prepare(); err == nil {
			c.cache.fill(entry{label: at.as(asExcerpt), bytes: newExcerpt(nil, r.outline)})
		}
	}
	if err != nil {
		return nil, damaged("the chunk at byte %d: %w", at.offset, err)
	}
	return r, nil
}

func (r *reading) release() {
	if r != nil {
		readings.Put(r)
	}
}

// prepare comes before any hash is asked for.
func (r *reading) prepare() error {
	r.groupSlots = slotSet{}
	var groups slotSet
	var derived []byte
	for i := range r.groups {
		if groups.add(i); len(r.groupHashes) == 0 { // an earlier release kept none
			hash := r.claimedHash(i)
			derived = append(derived, hash[:]...)
		}
	}
	if r.groupSlots = groups; derived != nil {
		r.groupHashes = derived
	}
	if len(r.groupHashes) != groups.before(2*maxTips-1)*len(Hash{}) {
		return damaged("chunk %X lacks the hashes of its groups", r.at.hash)
	}
	if r.outline != nil {
		return nil
	}
	r.outline = r.outlineWith(r.groupHashes, r.patch)
	return nil
}

// outlineWith takes a nil patch for a chunk that is whole.
func (p *page) outlineWith(groupHashes, patch []byte) outline {
	var groups, leaves slotSet
	for i := range p.groups {
		groups.add(i)
	}
	for i, s := range p.slots {
		if s.height == 0 {
			leaves.add(uint16(i))
		}
	}
	o := groups.appendTo(leaves.appendTo(make([]byte, 0, 64+max(len(patch), len(groupHashes)))))
	if patch == nil {
		o = new(slotSet).appendTo(appendField(o, groupHashes))
	}
	return appendChecksum(append(o, patch...))
}

// claimedHash takes the disk's word for the groups'.
func (r *reading) claimedHash(i uint16) Hash {
	s := r.slots[i]
	switch {
	case s.height == 0:
		return r.deriveHash(i)
	case r.groupSlots.has(i):
		return Hash(r.groupHashes[r.groupSlots.before(i)*len(Hash{}):])
	}
	left, right := r.claimedHash(i+1), r.claimedHash(s.right)
	return innerHash(s.height, int64(s.tips), r.version(i), &left, &right)
}

// getSaved returns a key's value in a data chunk, or nil.
func (c *chunks) getSaved(at *address, key []byte) ([]byte, error) {
	if !at.isPatch() { // so it has no paths, and needs no outline
		return c.lookUp(at, nil, nil, key)
	}
	lately, outline := c.excerpt(at)
	if value := lately.get(key); value != nil {
		return value, nil
	}
	return c.lookUp(at, outline, nil, key)
}

func (c *chunks) lookUp(at *address, known outline, base, key []byte) ([]byte, error) {
	r, err := c.lookOver(at, known, base)
	if err != nil {
		return nil, err
	}
	defer r.release()
	if leaf, found := r.find(key); found {
		return r.value(leaf), nil
	}
	return nil, nil
}
