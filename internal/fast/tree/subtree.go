package tree

import "bytes"

// A subtree is a node in memory or a slot of a page. It lets readers walk both alike, and allocate nothing.
type subtree struct {
	node *node
	page *page
	slot uint16
}

// A fork is the inside of an inner node.
type fork struct {
	left, right subtree
	key         []byte
	version     int64
}

func (t subtree) height() int8 {
	if t.node != nil {
		return t.node.height
	}
	return t.page.slots[t.slot].height
}

func (t subtree) size() int64 {
	if t.node != nil {
		return t.node.size
	}
	return t.page.size(t.slot)
}

func (t subtree) hash() (Hash, error) {
	if t.node != nil {
		return t.node.hash, nil
	}
	err := t.page.verify(t.slot)
	return t.page.hash(t.slot), err
}

// leaf is for a subtree of height 0.
func (t subtree) leaf() (key, value []byte, version int64) {
	if t.node != nil {
		return t.node.key(), t.node.value(), t.node.version
	}
	return t.page.leaf(t.slot)
}

// place says where the subtree lies in a chunk or a page, if it does.
func (t subtree) place() (place, bool) {
	if t.node == nil {
		return t.page.place(t.slot), true
	}
	if at := t.node.place.Load(); at != nil {
		return *at, true
	}
	return place{}, false
}

// open looks into a subtree that is not a leaf.
func (c *chunks) open(t subtree) (fork, error) { return t.open(c.load) }

// glance is open for a long scan, which must not push the busy part of the state out of the cache.
func (c *chunks) glance(t subtree) (fork, error) { return t.open(c.decode) }

func (t subtree) open(load func(address) (*page, error)) (fork, error) {
	if t.node != nil {
		if left, right, ok := t.node.linked(); ok {
			return fork{subtree{node: left}, subtree{node: right}, t.node.key(), t.node.version}, nil
		}
	}
	p, i := t.page, t.slot
	if t.node != nil || p.slots[i].right == 0 {
		at, _ := t.place()
		var err error
		if p, err = at.page(load); err != nil {
			return fork{}, err
		}
		i = at.slot
	}
	s := p.slots[i]
	return fork{subtree{page: p, slot: i + 1}, subtree{page: p, slot: s.right}, p.separator(i), p.version(i)}, nil
}

// get returns the key's value under n, or nil.
func (c *chunks) get(n *node, key []byte) ([]byte, error) {
	if n == nil {
		return nil, nil
	}
	if n = n.toward(key); n.height > 0 {
		return c.getStored(*n.place.Load(), n.height, key)
	}
	if !bytes.Equal(key, n.key()) {
		return nil, nil
	}
	return n.value(), nil
}

func (c *chunks) getStored(at place, height int8, key []byte) ([]byte, error) {
	if a := at.amendment; a != nil {
		if value := a.paths.get(key); value != nil {
			return value, nil
		}
		return c.lookUp(&a.of.address, a.of.outline, cutChecksum(a.of.base), key)
	}
	for {
		if height <= span && at.slot == 0 {
			return c.getSaved(at.chunk, key)
		}
		p, err := c.page(at)
		if err != nil {
			return nil, err
		}
		if p.isIndex() {
			child := &p.below[p.search(at.slot, key)]
			at, height = place{chunk: &child.address}, child.height
		} else if leaf, found := p.find(key); found && p.has(at.slot, leaf) {
			return p.value(leaf), nil
		} else {
			return nil, nil
		}
	}
}

// rootNode makes the node from which a stored tree hangs. Reading the first chunk finds a lost file at once.
func (c *chunks) rootNode(root chunkRoot) (*node, error) {
	if root.size == 0 {
		return nil, nil
	}
	p, err := c.load(root.address)
	if err != nil {
		return nil, err
	}
	if err := p.verify(0); err != nil {
		return nil, err
	}
	return p.node(0), nil
}
