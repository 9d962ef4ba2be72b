package tree

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// A catalog finds a checkpoint's chunks by name. Only serving needs one, so it is made on demand.
type catalog struct {
	once sync.Once
	err  error

	entries []catalogEntry // by name
	parents []address
	// index has a small cache of its own, since peers ask for chunks in order, and the store's is for the blocks.
	index *chunks
	bytes int64
}

type catalogEntry struct {
	name   uint32 // how the hash begins
	parent uint32
}

func entryFor(id Hash, parent int) catalogEntry {
	return catalogEntry{binary.BigEndian.Uint32(id[:]), uint32(parent)}
}

func byName(a, b catalogEntry) int { return cmp.Compare(a.name, b.name) }

func (c *catalog) open(store *chunks, trees []savedTree) error {
	const cacheBytes = 8 << 20
	c.once.Do(func() {
		c.index = &chunks{file: store.file, cache: newCache(cacheBytes)}
		for _, t := range trees {
			c.err = cmp.Or(c.err, c.add(t.root))
		}
		slices.SortFunc(c.entries, byName)
	})
	return c.err
}

func (c *catalog) add(chunk chunkRoot) error {
	if c.bytes += int64(chunk.whole().length); chunk.height <= span {
		return nil
	}
	p, err := c.index.decode(chunk.address)
	if err != nil {
		return err
	}
	parent := len(c.parents)
	c.parents = append(c.parents, chunk.address)
	for _, child := range p.below {
		c.entries = append(c.entries, entryFor(child.hash, parent))
		if err := c.add(child); err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) find(trees []savedTree, id Hash) (address, error) {
	wanted := entryFor(id, 0)
	for i, _ := slices.BinarySearchFunc(c.entries, wanted, byName); i < len(c.entries) && c.entries[i].name == wanted.name; i++ {
		parent, err := c.index.load(c.parents[c.entries[i].parent])
		if err != nil {
			return address{}, err
		}
		for child := range parent.below {
			if at := &parent.below[child].address; at.hash == id {
				return *at, nil
			}
		}
	}
	for _, t := range trees {
		if t.root.size > 0 && t.root.hash == id {
			return t.root.address, nil
		}
	}
	return address{}, ErrNoChunk
}
