package tree

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A saver cuts hashed trees into chunks, and writes those that are not on disk yet.
type saver struct {
	chunks *chunks
	// workers, if set, is asked from time to time how many goroutines may work.
	workers func() int
	// begin, if set, is called first by each goroutine that is started.
	begin func()
	// rest, if set, is called after each few milliseconds of work, with when they began.
	rest func(began time.Time)
	// release, if set, is given each amendment that is let go. The new index, and each new chunk of
	// small leaves, is then put in the cache at once, so that the next blocks find them ready.
	release func(*amendment)
	// stop, when closed, makes the saver give up.
	stop <-chan struct{}
	// stale is the version of the checkpoint before. The cache is given the paths that have been written since.
	stale int64
	// mostBytes, if set, bounds the keys and values of a data chunk.
	mostBytes int
}

var dataEncoders = sync.Pool{New: func() any { return new(dataEncoder) }}

// stored returns the chunk that has t for its root, if there is one.
func stored(t subtree) (chunkRoot, bool) {
	at, ok := t.place()
	root := chunkRoot{height: t.height(), size: t.size()}
	if ok = ok && at.slot == 0 && at.chunk != nil; ok {
		root.address = *at.chunk
	}
	return root, ok
}

// save makes t the root of a chunk.
func (s saver) save(t subtree) (chunkRoot, error) {
	root, ok := stored(t)
	if ok {
		return root, nil
	}
	select {
	case <-s.stop:
		return root, errClosed
	default:
	}
	var chunk []byte
	var err error
	if root.height > span {
		e := indexEncoders.Get().(*indexEncoder)
		defer e.release()
		chunk, err = s.encodeIndex(e, t)
	} else {
		e := dataEncoders.Get().(*dataEncoder)
		defer dataEncoders.Put(e)
		chunk, err = s.encodeData(e, t)
	}
	if err != nil {
		return root, err
	}
	if root.hash, err = t.hash(); err != nil {
		return root, err
	}
	if root.extent, err = s.chunks.write(chunk); err != nil {
		return root, err
	}
	return root, s.verify(root.address, chunk)
}

// verify hashes a chunk that has just been written, while the log can still make it again. Its checksum is of whatever was in
// memory, and plain reads check only that.
func (s saver) verify(at address, chunk []byte) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	p, err := s.chunks.decodeOver(w, w.freshBody(), at.location, chunk)
	if err != nil {
		return err
	}
	if p.address = &at; p.verifyAll() != nil {
		return fmt.Errorf("chunk %X: %w", at.hash, errChangedInMemory)
	}
	switch {
	case s.release == nil:
	case p.isIndex():
		s.chunks.cache.add(entry{label: at.as(asPage), page: p})
	case len(p.keys.data)+len(p.values.data) < smallLeafBytes*len(p.keys.ends):
		s.chunks.cache.add(entry{label: at.as(asBase), bytes: p.asBase()})
	}
	return nil
}

func (s saver) encodeData(e *dataEncoder, root subtree) ([]byte, error) {
	defer e.reset()
	var sources []*page
	if err := s.addData(e, root, 0, &sources); err != nil {
		return nil, err
	}
	// Left in the cache beside their successors, these would double the busy part of the state, and push it out.
	for _, old := range sources {
		s.chunks.cache.remove(old.address.as(asPage))
	}
	return e.finish(root.height(), root.size()), nil
}

// addData also lists the pages that it has copied from.
func (s saver) addData(e *dataEncoder, t subtree, parentHeight int8, sources *[]*page) error {
	if t.height() == 0 {
		key, value, version := t.leaf()
		if s.mostBytes > 0 && len(e.keys)+len(e.values)+len(key)+len(value) > s.mostBytes {
			return errTooLargeToFold
		}
		e.leaf(key, value, version)
		return nil
	}
	if parentHeight > groupHeight && t.height() <= groupHeight {
		hash, err := t.hash()
		if err != nil {
			return err
		}
		e.groupHashes = append(e.groupHashes, hash[:]...)
	}
	f, err := s.chunks.open(t)
	if err != nil {
		return err
	}
	e.inner(f.version)
	if err := s.addData(e, f.left, t.height(), sources); err != nil {
		return err
	}
	if old := f.left.page; old != nil && old.address != nil && t.page == nil && !slices.Contains(*sources, old) {
		*sources = append(*sources, old)
	}
	return s.addData(e, f.right, t.height(), sources)
}

// indexEncoder collects an index chunk's wire form and its children.
type indexEncoder struct {
	rootHeight int8
	wire       []byte
	children   []subtree
	firstKeys  [][]byte
	below      [maxTips]chunkRoot
}

var indexEncoders = sync.Pool{New: func() any { return new(indexEncoder) }}

func (e *indexEncoder) release() {
	clear(e.children)
	clear(e.firstKeys)
	e.wire, e.children, e.firstKeys = e.wire[:0], e.children[:0], e.firstKeys[:0]
	indexEncoders.Put(e)
}

func (s saver) encodeIndex(e *indexEncoder, root subtree) ([]byte, error) {
	e.rootHeight = root.height()
	if err := s.addIndex(e, root, nil); err != nil {
		return nil, err
	}
	below := e.below[:len(e.children)]
	if err := s.saveAll(e.children, below); err != nil {
		return nil, err
	}
	for i, child := range below {
		e.wire = appendChild(e.wire, child, e.firstKeys[i])
	}
	return e.wire, nil
}

func (s saver) addIndex(e *indexEncoder, t subtree, firstKey []byte) error {
	f, err := s.chunks.open(t)
	if err != nil {
		return err
	}
	e.wire = appendNumber(appendNumber(appendNumber(e.wire, t.height()), t.size()), f.version)
	if !atBottom(t.height(), e.rootHeight) {
		if err := s.addIndex(e, f.left, firstKey); err != nil {
			return err
		}
		return s.addIndex(e, f.right, f.key)
	}
	for _, child := range []subtree{f.left, f.right} {
		hash, err := child.hash()
		if err != nil {
			return err
		}
		e.wire, e.children = append(e.wire, hash[:]...), append(e.children, child)
	}
	e.firstKeys = append(e.firstKeys, firstKey, f.key)
	return nil
}

// saveAll shares out only the chunks just above the data, so that the workers do not multiply with each level.
func (s saver) saveAll(subtrees []subtree, roots []chunkRoot) error {
	small, shared := patches{saver: s}, make(chan int, len(subtrees))
	for i, t := range subtrees {
		if _, ok := stored(t); !ok && s.workers != nil && level(t.height()) == 1 {
			shared <- i
		} else if err := s.patchOrSave(&small, t, &roots[i]); err != nil {
			return err
		}
	}
	if close(shared); len(shared) > 0 {
		var group errgroup.Group
		for range min(s.workers(), len(shared)) {
			group.Go(func() error { return s.work(shared, subtrees, roots) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return small.write()
}

// work rests only after some milliseconds, since a core's caches are cold after each rest.
func (s saver) work(shared <-chan int, subtrees []subtree, roots []chunkRoot) (err error) {
	const shortestStep = 4 * time.Millisecond
	if s.begin != nil {
		s.begin()
	}
	began := time.Now()
	for i := range shared {
		if roots[i], err = s.save(subtrees[i]); err != nil {
			return err
		}
		if s.rest != nil && (time.Since(began) > shortestStep || len(shared) == 0) {
			s.rest(began)
			began = time.Now()
		}
	}
	return nil
}

func (s saver) patchOrSave(small *patches, t subtree, root *chunkRoot) (err error) {
	if at, _ := t.place(); at.amendment != nil {
		return small.add(at.amendment, root)
	}
	*root, err = s.save(t)
	return err
}

// forward turns every inner node under n into a stub for its twin under saved. That frees the memory of the changes, and
// takes away the pointers into older checkpoints (but see lastDependent). It goes beside the writer, and must go from the
// top down: children that the writer links to a node already passed come from the new checkpoint.
func (s saver) forward(n *node, saved subtree) error {
	if n.height == 0 {
		return nil
	}
	at, _ := saved.place()
	if at = at.kept(); at.slot == 0 && n.height <= span {
		s.forwardData(n, at)
		return nil
	}
	if old := n.place.Load(); old != nil && old.chunk != nil && old.chunk.extent != at.chunk.extent {
		s.chunks.cache.remove(old.chunk.as(asPage)) // or a large state's index would be there twice
	}
	left, right := s.unlink(n, at)
	if left == nil {
		return nil
	}
	f, err := s.chunks.open(saved)
	if err != nil {
		return err
	}
	if err := s.forward(left, f.left); err != nil {
		return err
	}
	return s.forward(right, f.right)
}

// forwardData is forward within a data chunk. It needs no page, since a subtree's size says how many slots it takes.
func (s saver) forwardData(n *node, at place) {
	if n.height == 0 {
		return
	}
	if left, right := s.unlink(n, at); left != nil {
		s.forwardData(left, place{chunk: at.chunk, slot: at.slot + 1})
		s.forwardData(right, place{chunk: at.chunk, slot: at.slot + 2*uint16(left.size)})
	}
}

func (s saver) unlink(n *node, at place) (left, right *node) {
	if old := n.place.Load(); s.release != nil && old != nil && old.amendment != nil {
		s.release(old.amendment)
	}
	s.chunks.relinking.Lock()
	defer s.chunks.relinking.Unlock()
	return n.unlink(at)
}
