package tree

import "bytes"

// Most writes give a new value to a key that exists, which leaves the tree's shape alone. Such a write makes no nodes within a data chunk.
// It makes an amendment: a stub for the whole chunk, with the paths that have been written. All else is as in a chunk on the disk, or a folded one.
type amendment struct {
	stub    *node
	place   place
	paths   paths
	of      *loan
	version int64
}

const (
	// Each write copies the paths. Beyond so many bytes of keys and values, nodes are cheaper.
	largestRevisedBytes = 128 << 10
	amendmentBytes      = 80 + nodeBytes
)

// newAmendment returns one with no paths yet, and with n's shape.
func newAmendment(n *node, hash Hash, of *loan, version int64) *amendment {
	a := &amendment{stub: &node{hash: hash, hashed: true, keyless: true, height: n.height, size: n.size}, of: of, version: version}
	a.place.amendment, a.stub.place.unshared = a, &a.place
	return a
}

func (a *amendment) ownBytes() int64 { return amendmentBytes + int64(cap(a.paths)) }

// amendable returns the place of the data chunk, if any, for all of which n is a stub.
func amendable(n *node) *place {
	if n.height > span || n.left.Load() != nil {
		return nil
	}
	if at := n.place.Load(); at.slot == 0 {
		return at
	}
	return nil
}

// amend makes and marks the edits that give a new value to a key of such a chunk.
// If a checkpoint has moved the stub meanwhile, a failure means nothing, and it leaves them all to be made with nodes.
func (e *editor) amend(n *node, at *place, edits []Edit, updated []bool) (*node, error) {
	next, err := e.amendAt(n, at, edits, updated)
	if err != nil && n.place.Load() != at {
		clear(updated)
		return n, nil
	}
	return next, err
}

func (e *editor) amendAt(n *node, at *place, edits []Edit, updated []bool) (*node, error) {
	known, of, stale, isNew := e.resume(at)
	s, err := known.unpack()
	if err != nil {
		return nil, err
	}
	if stale > 0 {
		s.forget(stale)
	}
	defer s.release()
	var chunk *reading
	defer func() { chunk.release() }()
	size := s.dataBytes()
	for i, edit := range edits {
		if size += len(edit.Key) + len(edit.Value); edit.Value == nil || size > largestRevisedBytes {
			continue
		}
		leaf, found := s.find(edit.Key)
		if !found && chunk == nil {
			if chunk, err = e.chunks.lookOver(&of.address, of.outline, cutChecksum(of.base)); err != nil {
				return nil, err
			}
			if err := chunk.prepare(); err != nil {
				return nil, err
			}
			if isNew {
				of.outline = chunk.outline
			}
		}
		if !found {
			if leaf, found = chunk.find(edit.Key); !found {
				continue
			}
			if err := s.extend(chunk, leaf, n.hash); err != nil {
				return nil, err
			}
		}
		s.set(leaf, edit.Value, e.version)
		updated[i] = true
	}
	if !s.changed.has(0) {
		return n, nil
	}

	a := newAmendment(n, s.seal(0), of, e.version)
	a.paths = bytes.Clone(s.pack())
	if e.cost.grown += a.ownBytes(); at.amendment != nil {
		e.cost.grown -= at.amendment.ownBytes()
		if at.amendment.version != e.version { // or else no version has it
			e.cost.replaced += at.amendment.ownBytes()
		}
	}
	if of.until.Store(e.version); isNew {
		e.cost.grown, e.cost.loans = e.cost.grown+of.memoryBytes(), append(e.cost.loans, of)
	}
	return a.stub, nil
}

// resume returns what is known of a chunk without reading it, the version up to which that is not worth
// keeping, and the loan on which the chunk's next amendment is to rest.
func (e *editor) resume(at *place) (_ paths, _ *loan, stale int64, isNew bool) {
	a := at.amendment
	if a == nil {
		lately, outline := e.chunks.excerpt(at.chunk)
		return lately, &loan{address: *at.chunk, outline: bytes.Clone(outline)}, 0, true
	}
	if next := a.of.successor.Load(); next != nil {
		return a.paths, &loan{address: next.address, outline: next.outline}, next.stale, true
	}
	return a.paths, a.of, 0, false
}

// page is for all that needs more than a key's value: a proof, an iterator, or a change of shape.
func (a *amendment) page(load func(address) (*page, error)) (*page, error) {
	saved, err := a.of.page(load)
	if err != nil {
		return nil, err
	}
	if a.paths == nil {
		return &page{body: saved.body}, nil
	}
	s, err := a.paths.unpack()
	if err != nil {
		return nil, err
	}
	defer s.release()
	p := &page{body: saved.body}
	p.revised = s.inner.with(s.leaves)
	p.list, p.data = make([]revision, 0, p.revised.before(2*maxTips-1)), make([]byte, 0, s.dataBytes())
	for i := range p.revised.all {
		r := revision{version: s.junctions[i].version()}
		if s.leaves.has(i) {
			if err := saved.verify(i); err != nil { // which fills in the hashes beside the path
				return nil, err
			}
			r.version, r.start = s.ends[i].version, uint32(len(p.data))
			p.data = append(p.data, s.ends[i].value...)
			r.end = uint32(len(p.data))
		}
		p.list = append(p.list, r)
	}
	p.list[0].hash = a.stub.hash
	for i, hash := range s.hashes {
		if r := p.revision(i); r != nil {
			r.hash = *hash
		}
	}
	return p, nil
}
