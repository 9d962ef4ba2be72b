package tree

import "cmp"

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

// outlineOver returns that of a chunk which is a former one with the sketch's changes. It uses room if that fits.
func (s *sketch) outlineOver(former outline, room []byte) outline {
	leaves, groups, patch := former.parts()
	d := decoder{rest: patch}
	groupHashes, patched := d.field(), d.slots()
	b := appendField(groups.appendTo(leaves.appendTo(room[:0])), groupHashes)
	for i, hash := range s.hashes {
		if groups.has(i) {
			copy(b[len(b)-len(groupHashes)+groups.before(i)*len(hash):], hash[:])
		}
	}
	all := patched.with(s.inner.with(s.leaves))
	b = all.appendTo(b)
	for i := range all.all {
		var l pathEnd
		if patched.has(i) {
			if l.version = d.number(); leaves.has(i) {
				l.value = d.field()
			}
		}
		if s.leaves.has(i) {
			l = s.ends[i]
		} else if s.inner.has(i) {
			l.version = s.junctions[i].version()
		}
		if b = appendNumber(b, l.version); leaves.has(i) {
			b = appendField(b, l.value)
		}
	}
	return appendChecksum(b)
}

// readPatch gives a base that has just been decoded its revisions, which point into room and the patch.
func (p *page) readPatch(patch []byte, room []revision) (groupHashes []byte, _ error) {
	d := decoder{rest: patch}
	groupHashes = d.field()
	p.revisions = revisions{revised: d.slots(), list: room[:0], data: patch}
	for i := range p.revised.all {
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
	return groupHashes, d.end()
}

// patches saves the amendments among one index chunk's children, and writes their patches side by side.
type patches struct {
	saver
	bytes   int
	waiting []savedAmendment
	room    []byte
}

type savedAmendment struct {
	of      *loan
	root    *chunkRoot
	excerpt excerpt
	stale   int64
}

// add saves an amendment. Its root is complete after write.
//
// A patch is not verified as a chunk is, which would take unpacking and hashing all of its base. It is made of
// only the paths and the former outline, and each of those has had a checksum ever since it was hashed.
func (ps *patches) add(a *amendment, root *chunkRoot) error {
	if a.of.base != nil {
		return ps.addWhole(a, root)
	}
	s, err := a.paths.unpack()
	if err = cmp.Or(err, checkIntact(a.of.outline)); err != nil {
		return err
	}
	defer s.release()
	next, base := s.outlineOver(a.of.outline, ps.room), a.of.whole()
	ps.room = next
	_, _, patch := next.parts()
	if 2*len(patch) <= int(base.length) {
		s.forget(ps.stale)
		*root = chunkRoot{address{location{base: base}, a.stub.hash}, a.stub.size, a.stub.height}
		ps.bytes += len(patch)
		ps.waiting = append(ps.waiting, savedAmendment{a.of, root, newExcerpt(s.pack(), next), ps.stale})
		return nil
	}
	return ps.addWhole(a, root)
}

func (ps *patches) addWhole(a *amendment, root *chunkRoot) error {
	p, err := a.page(ps.chunks.decode)
	if err != nil {
		return err
	}
	if *root, err = ps.save(subtree{page: p}); err != nil {
		return err
	}
	next := p.outlineWith(p.appendGroupHashes(nil), nil)
	ps.chunks.cache.removeForms(&a.of.address, asBase)
	ps.announce(savedAmendment{a.of, root, newExcerpt(nil, next), p.version(0)}) // paths that were kept would be in every later patch
	return nil
}

// announce lets the next write go on from what has been saved.
func (ps *patches) announce(saved savedAmendment) {
	ps.chunks.cache.removeForms(&saved.of.address, asExcerpt)
	ps.chunks.cache.add(entry{label: saved.root.as(asExcerpt), bytes: saved.excerpt})
	_, outline := saved.excerpt.parts()
	saved.of.successor.Store(&successor{saved.root.address, outline, saved.stale})
	if saved.of.base != nil {
		ps.chunks.loans.take(func() []*loan { return []*loan{saved.of} })
	}
}

func (ps *patches) write() error {
	encoded := column{data: make([]byte, 0, ps.bytes)}
	for _, saved := range ps.waiting {
		_, outline := saved.excerpt.parts()
		_, _, patch := outline.parts()
		encoded.add(patch)
		if err := checkIntact(outline); err != nil {
			return err
		}
	}
	extents, err := ps.chunks.writeAll(encoded)
	for i, e := range extents {
		ps.waiting[i].root.extent = e
		ps.announce(ps.waiting[i])
	}
	return err
}
