package tree

import "bytes"

// An editor changes a tree exactly as IAVL does. A node's version is hashed, so it matters not only what shape results,
// but also which nodes are touched on the way.
type editor struct {
	chunks  *chunks
	version int64
	cost    memoryCost
	opened  opened
	run     func(work func()) // does the work of each goroutine that is started
}

// memoryCost is what changes have allocated, in bytes.
type memoryCost struct {
	grown    int64               // held until a checkpoint has saved it
	replaced int64               // held as long as the version before is
	loans    []*loan             // that are new, and not listed yet
	byTree   map[string]treeCost // only in a forest's
}

type treeCost struct{ grown, replaced int64 }

// edit sets a key, or removes it if the value is nil, and returns the new root. After an error, the nodes that were not
// sealed may be half changed.
func (e *editor) edit(root *node, key, value []byte) (_ *node, changed bool, err error) {
	if value != nil {
		root, err = e.set(root, key, value)
		return root, true, err
	}
	r, err := e.remove(root, key)
	if !r.found {
		return root, false, err
	}
	return r.rest, true, err
}

func (e *editor) set(n *node, key, value []byte) (*node, error) {
	if n == nil || n.height == 0 {
		return e.setAtLeaf(n, newLeaf(key, value, e.version)), nil
	}
	if at := amendable(n); at != nil {
		if next, err := e.amend(n, at, []Edit{{key, value}}, []bool{false}); next != n {
			return next, err
		}
	}
	left, right, err := e.children(n)
	if err != nil {
		return nil, err
	}
	if n.hasOnLeft(key, prefixOf(key)) {
		left, err = e.set(left, key, value)
	} else {
		right, err = e.set(right, key, value)
	}
	if err != nil {
		return nil, err
	}
	return e.balance(n, left, right)
}

func (e *editor) setAtLeaf(old, leaf *node) *node {
	if old != nil && bytes.Equal(leaf.key(), old.key()) {
		e.cost.grown += max(0, int64(leaf.dataLength)-int64(old.dataLength))
		e.cost.replaced += nodeBytes + int64(old.dataLength)
		return leaf
	}
	grown := 2*nodeBytes + int64(leaf.dataLength)
	e.cost.grown, e.opened.nodes = e.cost.grown+grown, e.opened.nodes+grown
	switch {
	case old == nil:
		return leaf
	case bytes.Compare(leaf.key(), old.key()) < 0:
		return newInner(old.key(), leaf, old, e.version)
	}
	return newInner(leaf.key(), old, leaf, e.version)
}

// A removal is what became of a subtree that a key was removed from.
type removal struct {
	found    bool
	rest     *node  // nil if the key was the only one
	firstKey []byte // set if the key was the first
}

func (e *editor) remove(n *node, key []byte) (removal, error) {
	if n == nil || n.height == 0 {
		return removal{found: n != nil && bytes.Equal(key, n.key())}, nil
	}
	left, right, err := e.children(n)
	if err != nil {
		return removal{}, err
	}
	if n.hasOnLeft(key, prefixOf(key)) {
		r, err := e.remove(left, key)
		if err != nil || !r.found {
			return r, err
		}
		if r.rest == nil {
			return removal{found: true, rest: right, firstKey: n.key()}, nil
		}
		r.rest, err = e.balance(n, r.rest, right)
		return r, err
	}
	r, err := e.remove(right, key)
	if err != nil || !r.found {
		return r, err
	}
	if r.rest == nil {
		return removal{found: true, rest: left}, nil
	}
	if r.firstKey != nil {
		n = e.relink(n, left, r.rest)
		n.setKey(r.firstKey)
	}
	n, err = e.balance(n, left, r.rest)
	return removal{found: true, rest: n}, err
}

// balance gives n new children, and rotates if their heights differ by two.
func (e *editor) balance(n, left, right *node) (*node, error) {
	switch {
	case left.height > right.height+1:
		outer, inner, err := e.children(left)
		if err != nil {
			return nil, err
		}
		if outer.height >= inner.height {
			return e.relink(left, outer, e.relink(n, inner, right)), nil
		}
		a, b, err := e.children(inner)
		if err != nil {
			return nil, err
		}
		return e.relink(inner, e.relink(left, outer, a), e.relink(n, b, right)), nil
	case right.height > left.height+1:
		inner, outer, err := e.children(right)
		if err != nil {
			return nil, err
		}
		if outer.height >= inner.height {
			return e.relink(right, e.relink(n, left, inner), outer), nil
		}
		a, b, err := e.children(inner)
		if err != nil {
			return nil, err
		}
		return e.relink(inner, e.relink(n, left, a), e.relink(right, b, outer)), nil
	}
	return e.relink(n, left, right), nil
}

// renew returns n in the working version, yet to be linked. It copies n if n may be shared.
func (e *editor) renew(n *node) *node {
	if n.hashed {
		e.cost.replaced += nodeBytes
		n = &node{data: n.data, keyLength: n.keyLength, prefix: n.prefix}
	}
	n.version = e.version
	return n
}

// relink returns n in the working version, with these children.
func (e *editor) relink(n, left, right *node) *node {
	n = e.renew(n)
	n.link(left, right)
	return n
}

// children returns an inner node's children, linking them first if it is a stub. It links in place, where every version
// that shares the stub sees it, so that a checkpoint's walk finds each node that points into an older checkpoint.
func (e *editor) children(n *node) (left, right *node, err error) {
	for {
		if left, right, ok := n.linked(); ok {
			return left, right, nil
		}
		at := n.place.Load()
		if err := e.expand(n, at); err != nil && n.place.Load() == at {
			return nil, nil, err
		}
	}
}

// expand links a stub to its children, unless a checkpoint has meanwhile given it another place.
func (e *editor) expand(n *node, at *place) error {
	p, err := e.chunks.page(*at)
	if err != nil {
		return err
	}
	if err := p.verify(at.slot + 1); err != nil {
		return err
	}
	left, right := p.node(at.slot+1), p.node(p.slots[at.slot].right)
	grown := 2*(nodeBytes+placeBytes) + int64(left.dataLength) + int64(right.dataLength) + int64(len(p.separator(at.slot)))
	if p.isIndex() && p.slots[at.slot+1].right == 0 {
		grown += 2 * addressBytes
	}
	if a := at.amendment; a != nil {
		grown, e.opened.amendments = grown+p.memoryBytes(), e.opened.amendments+a.ownBytes()+int64(cap(a.of.base))
		e.chunks.cache.removeForms(&a.of.address, asBase, asExcerpt, asPage)
	} else if at.slot == 0 && at.chunk != nil && !p.isIndex() {
		e.chunks.cache.removeForms(at.chunk, asBase, asExcerpt) // only its page is read from now on
	}
	if e.cost.grown += grown; !p.isIndex() {
		e.opened.nodes += grown
	}

	e.chunks.relinking.Lock()
	defer e.chunks.relinking.Unlock()
	if n.place.Load() != at {
		return nil
	}
	if n.keyless {
		n.setKey(p.separator(at.slot))
		n.version, n.keyless = p.version(at.slot), false
	}
	n.left.Swap(left)
	n.right.Swap(right)
	return nil
}
