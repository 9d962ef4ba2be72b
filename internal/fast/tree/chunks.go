package tree

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
)

// An address names a stored chunk, and is enough to read and check it.
type address struct {
	location
	hash Hash
}

// syncEveryBytes leaves little unwritten in the page cache, where it would hold up the fsyncs of a block.
const syncEveryBytes = 2 << 20

// chunks is the one file that holds the chunks of all trees and checkpoints.
type chunks struct {
	file  file
	cache *cache
	loans loans

	// relinking orders the two ways in which a shared node changes its form: see editor.expand and saver.forward.
	relinking sync.Mutex

	mu           sync.Mutex
	space        *space
	writtenBytes int64

	// syncing lets no fsync succeed after another has failed: the kernel reports a lost write only once.
	syncing sync.Mutex
	lost    error
}

func openChunks(dir folder, cacheBytes int64) (*chunks, error) {
	f, err := dir.open(chunksName, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &chunks{file: f, cache: newCache(cacheBytes), space: &space{end: size}}, nil
}

func (c *chunks) read(e extent) ([]byte, error) { return c.readInto(nil, e) }

// readInto uses room if the bytes fit.
func (c *chunks) readInto(room []byte, e extent) ([]byte, error) {
	b, head := slices.Grow(room[:0], int(e.length))[:e.length], e.head()
	if err := fill(b[:head.length], c.file, head.offset); err != nil {
		return nil, err
	}
	if err := fill(b[head.length:], c.file, e.tailOffset); err != nil {
		return nil, err
	}
	if checksum(b) != e.checksum {
		return nil, damaged("the chunk at byte %d fails its checksum", e.offset)
	}
	return b, nil
}

// A workspace spares the reading of a chunk from making garbage. Most chunks fit one.
type workspace struct {
	body         body // first, so that the garbage collector looks no further
	whole, patch [64 << 10]byte
	unpacked     [128 << 10]byte
	revisions    [2 * maxTips]revision
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// decodeWire returns a page that, unless it is of the index, lasts only until the workspace is used again.
func (w *workspace) decodeWire(chunk []byte) (*page, error) {
	if isIndexChunk(chunk) {
		return decodeWire(chunk)
	}
	return &page{body: w.freshBody()}, w.body.decode(w.unpacked[:], chunk)
}

func (w *workspace) freshBody() *body {
	w.body.hashing = hashing{hashes: w.body.hashes[:0]}
	return &w.body
}

// decode reads a page past the cache.
func (c *chunks) decode(at address) (*page, error) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	_, base := c.cache.get(at.as(asBase))
	p, err := c.decodeOver(w, new(body), at.location, base)
	if err != nil {
		return nil, err
	}
	if p.address = new(at); p.isIndex() {
		return p, nil
	}
	if p.keys.data = bytes.Clone(p.keys.data); !at.isPatch() {
		p.values.data = bytes.Clone(p.values.data)
	}
	return p, nil
}

// decodeIn returns a page that, unless it is of the index, may point into the workspace.
func (c *chunks) decodeIn(w *workspace, at location) (*page, error) {
	return c.decodeOver(w, w.freshBody(), at, nil)
}

// decodeOver is decodeIn for a chunk whose base may be at hand.
func (c *chunks) decodeOver(w *workspace, into *body, at location, whole []byte) (p *page, err error) {
	var patch []byte
	if whole == nil {
		whole, err = c.readInto(w.whole[:], at.whole())
	}
	if err == nil && at.isPatch() {
		patch, err = c.readInto(w.patch[:], at.extent)
	}
	if err != nil {
		return nil, err
	}
	if isIndexChunk(whole) {
		p, err = decodeStoredIndex(whole)
	} else {
		p, err = decodeStoredData(w, into, whole, patch)
	}
	if err != nil {
		return nil, damaged("the chunk at byte %d: %w", at.offset, err)
	}
	return p, nil
}

// appendWire reads a chunk as peers send it.
func (c *chunks) appendWire(b []byte, at location) ([]byte, error) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	if at.isPatch() {
		p, err := c.decodeIn(w, at)
		if err != nil {
			return nil, err
		}
		return p.appendUncompressed(b), nil
	}
	stored, err := c.readInto(w.whole[:], at.extent)
	if err != nil {
		return nil, err
	}
	return append(b, wireForm(stored)...), nil
}

func (c *chunks) load(at address) (*page, error) {
	if p, _ := c.cache.get(at.as(asPage)); p != nil {
		return p, nil
	}
	p, err := c.decode(at)
	if err != nil {
		return nil, err
	}
	keep := c.cache.fill
	if _, base := c.cache.get(at.as(asBase)); base != nil {
		keep = c.cache.add
	}
	keep(entry{label: at.as(asPage), page: p})
	return p, nil
}

// page returns the one that has the place.
func (c *chunks) page(at place) (*page, error) { return at.page(c.load) }

func (at place) page(load func(address) (*page, error)) (*page, error) {
	if at.unsaved != nil {
		return at.unsaved, nil
	}
	if at.amendment != nil {
		return at.amendment.page(load)
	}
	return load(*at.chunk)
}

// write stores a chunk. It is durable after the next sync.
func (c *chunks) write(chunk []byte) (extent, error) {
	length := int64(len(chunk))
	if length > math.MaxUint32 {
		return extent{}, fmt.Errorf("a chunk of %d bytes is too large", length)
	}
	c.mu.Lock()
	e := c.space.take(length)
	c.mu.Unlock()

	e.checksum = checksum(chunk)
	_, err := c.file.WriteAt(chunk[:e.head().length], e.offset)
	if err == nil && e.tailLength > 0 {
		_, err = c.file.WriteAt(chunk[e.head().length:], e.tailOffset)
	}
	if err != nil {
		return e, err
	}
	return e, c.wrote(length)
}

// writeAll is write for small pieces. It puts as many side by side as it finds a gap for.
func (c *chunks) writeAll(pieces column) ([]extent, error) {
	extents := make([]extent, 0, len(pieces.ends))
	for len(extents) < len(pieces.ends) {
		start := pieces.start(len(extents))
		c.mu.Lock()
		offset, count := c.space.takeForSome(start, pieces.ends[len(extents):])
		c.mu.Unlock()
		for range count {
			piece := pieces.at(uint16(len(extents)))
			at := offset + int64(pieces.start(len(extents))-start)
			extents = append(extents, extent{offset: at, length: uint32(len(piece)), checksum: checksum(piece)})
		}
		if _, err := c.file.WriteAt(pieces.data[start:pieces.start(len(extents))], offset); err != nil {
			return nil, err
		}
	}
	return extents, c.wrote(int64(len(pieces.data)))
}

func (c *chunks) wrote(length int64) error {
	c.mu.Lock()
	c.writtenBytes += length
	due := c.writtenBytes%syncEveryBytes < length
	c.mu.Unlock()
	if due {
		return c.sync()
	}
	return nil
}

func (c *chunks) sync() error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	if c.lost == nil {
		c.lost = c.file.Sync()
	}
	return c.lost
}

// keepOnly frees everything but these stretches. Nothing may be being written.
func (c *chunks) keepOnly(alive []stretch) error {
	free := spaceAround(alive)
	c.cache.keepOnly(func(e extent) bool {
		i, found := slices.BinarySearchFunc(alive, e.head(), byOffset)
		return found && alive[i] == e.head()
	})
	size, _, _ := c.usage()
	if free.end > size {
		return damaged("the chunk file has %d bytes of %d", size, free.end)
	}
	c.mu.Lock()
	c.space = free
	c.mu.Unlock()
	if free.end < size {
		return c.file.Truncate(free.end)
	}
	return nil
}

func (c *chunks) usage() (fileBytes, freeBytes, writtenBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.space.end, c.space.freeBytes, c.writtenBytes
}

// walk visits a chunk and, unless visit says no, those below it. It reads only index chunks, and past the cache.
func (c *chunks) walk(root chunkRoot, visit func(chunkRoot) (descend bool)) error {
	if !visit(root) || root.height <= span {
		return nil
	}
	p, err := c.decode(root.address)
	if err != nil {
		return err
	}
	for _, child := range p.below {
		// A damaged index hides only what lies below it.
		if failure := c.walk(child, visit); err == nil {
			err = failure
		}
	}
	return err
}
