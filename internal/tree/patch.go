package tree

import "encoding/binary"

// A data chunk in which only a few values have changed is saved as a patch, which says how it differs from its base: the
// last form of it that was saved whole. A later patch replaces an earlier, so a chunk never takes more than two reads. It is:
//
//	the hashes of the chunk's groups, a bit for each slot,
//	for each slot whose bit is set: its version, and for a leaf its value.
//
// Patches stay on the disk. A peer gets the whole chunk.

// A location is where a chunk lies.
type location struct {
	extent        // of the chunk, or of its patch
	base   extent // unset unless that is a patch
}

func (l location) isPatch() bool { return l.base.length > 0 }

func (l location) whole() extent {
	if l.isPatch() {
		return l.base
	}
	return l.extent
}

func (l location) bytes() int64 { return int64(l.length) + int64(l.base.length) }

func (l location) appendTo(stretches []stretch) []stretch {
	if l.isPatch() {
		stretches = l.base.appendTo(stretches)
	}
	return l.extent.appendTo(stretches)
}

// appendPatch is for an unsaved page.
func (p *page) appendPatch(b []byte) []byte {
	b = appendField(b, p.appendGroupHashes(make([]byte, 0, groupHashesBytes)))
	for _, word := range p.patched {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	for i := range p.patched.all {
		if b = appendNumber(b, p.version(i)); p.slots[i].height == 0 {
			b = appendField(b, p.value(i))
		}
	}
	return b
}

// applyPatch is for a base that has just been decoded. It gives that a copy of its values.
func (p *page) applyPatch(patch []byte, room []revision) (groupHashes []byte, _ error) {
	d := decoder{rest: patch}
	groupHashes = d.field()
	for w := range p.patched {
		if word := d.take(8); word != nil {
			p.patched[w] = binary.LittleEndian.Uint64(word)
		}
	}
	p.revisions = revisions{revised: p.patched, list: room[:0], data: patch}
	for i := range p.patched.all {
		if d.require(int(i) < len(p.slots)); d.failed {
			break
		}
		r := revision{version: d.number()}
		if p.slots[i].height == 0 {
			value := d.field()
			r.end = uint32(len(patch) - len(d.rest))
			r.start = r.end - uint32(len(value))
		}
		p.list = append(p.list, r)
	}
	if err := d.end(); err != nil {
		return nil, err
	}
	p.mergeInto(p.body)
	p.revisions = revisions{}
	return groupHashes, nil
}

// patches gathers those of one index chunk's children, to write them side by side.
type patches struct {
	chunks *chunks
	// previous is the tree in the latest checkpoint, and nearest the page of its index that was last looked at.
	previous chunkRoot
	nearest  *page

	encoded column
	roots   []*chunkRoot
}

// add reports whether t will be saved as a patch. If so, root is complete after write.
func (ps *patches) add(t subtree, root *chunkRoot) (bool, error) {
	at, _ := t.place()
	p := at.unsaved
	if p == nil || at.slot != 0 {
		return false, nil
	}
	base := p.origin.whole()
	if alive, err := ps.holds(base, p.keys.at(0)); !alive {
		return false, err
	}
	data := p.appendPatch(ps.encoded.data)
	if 2*(len(data)-len(ps.encoded.data)) > int(base.length) {
		return false, nil
	}
	*root = chunkRoot{address{location{base: base}, p.hash(0)}, t.size(), t.height()}
	ps.encoded, ps.roots = column{data, append(ps.encoded.ends, uint32(len(data)))}, append(ps.roots, root)
	return true, nil
}

// holds reports whether the latest checkpoint has a base where the key belongs. Only then is it sure not to have been freed:
// a page that is written to in every block can descend from one of many checkpoints ago.
func (ps *patches) holds(base extent, key []byte) (_ bool, err error) {
	below := func() *chunkRoot { return &ps.nearest.below[ps.nearest.search(0, key)] }
	if ps.nearest != nil && below().whole() == base {
		return true, nil
	}
	chunk := &ps.previous
	for ; chunk.height > span; chunk = below() {
		if ps.nearest, err = ps.chunks.load(chunk.address); err != nil {
			return false, err
		}
	}
	return chunk.whole() == base, nil
}

func (ps *patches) write() error {
	extents, err := ps.chunks.writeAll(ps.encoded)
	for i, e := range extents {
		ps.roots[i].extent = e
	}
	return err
}
