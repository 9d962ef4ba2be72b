package tree

import (
	"errors"
	"fmt"
	"sync"
)

// Tree is one tree of the working version. One goroutine may write to it while any read. The slices that it returns must
// not be changed.
type Tree struct {
	db   *DB
	name string

	mu     sync.RWMutex
	root   *node
	editor editor
	tenure tenure
	edits  []byte
	logged bool  // false in the store's first version, which is saved as a checkpoint
	fresh  bool  // added in the working version
	exists bool  // guarded by db.mu
	broken error // a write failed half way
}

// reset starts the working version from a committed root.
func (t *Tree) reset(root *node, version int64, held tenure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.root, t.editor, t.tenure = root, editor{chunks: t.db.chunks, version: version, run: directly}, held
	if len(t.edits) < cap(t.edits)/8 { // The room of one large block is not kept for ever.
		t.edits = nil
	}
	t.edits, t.logged, t.fresh, t.broken = t.edits[:0], held.version > 0, false, nil
}

// Get returns nil if the key is absent.
func (t *Tree) Get(key []byte) ([]byte, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.reader().Get(key)
}

func (t *Tree) reader() *Reader { return &Reader{name: t.name, root: t.root, tenure: t.tenure} }

// Size is the number of keys.
func (t *Tree) Size() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return sizeOf(t.root)
}

// Iterator walks the tree as it is now, whatever is written later.
func (t *Tree) Iterator(start, end []byte, ascending bool) *Iterator {
	t.mu.Lock()
	if t.root != nil {
		t.root.seal(0) // Sealed nodes are never changed.
	}
	r := t.reader()
	t.mu.Unlock()
	return r.Iterator(start, end, ascending)
}

// Set copies the key and the value. The value may be empty, but not nil.
func (t *Tree) Set(key, value []byte) error {
	if value == nil {
		return errors.New("a value may not be nil")
	}
	return t.Write([]Edit{{key, value}})
}

// Delete does nothing if the key is absent.
func (t *Tree) Delete(key []byte) error { return t.Write([]Edit{{Key: key}}) }

// Write is Set or Delete for each edit in turn. Where their keys ascend, it uses many cores.
func (t *Tree) Write(edits []Edit) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.broken != nil {
		return t.broken
	}
	root, logged, err := t.editor.writeAndLog(t.root, edits, t.edits, t.logged)
	if err != nil {
		t.broken = t.db.report(fmt.Errorf("writing to tree %s: %w", t.name, err))
		return t.broken
	}
	t.root, t.edits = root, logged
	return nil
}

// writeAndLog is write for the working version. If it logs, it appends the edits that changed anything.
func (e *editor) writeAndLog(root *node, edits []Edit, log []byte, logs bool) (_ *node, _ []byte, err error) {
	e.chunks.loans.take(func() (taken []*loan) {
		root, err = e.write(root, edits, func(edit Edit, changed bool) error {
			if changed && logs {
				log = appendEdit(log, edit.Key, edit.Value)
			}
			return nil
		})
		taken, e.cost.loans = e.cost.loans, nil
		return taken
	})
	return root, log, err
}
