package tree

import (
	"errors"
	"slices"
	"strings"
)

// View is a committed version. It is safe beside commits, and needs no closing. Once the version is pruned, reads that
// need what is gone fail with ErrNoVersion.
type View struct {
	version int64
	trees   []*Reader // by name
}

// Reader reads one tree of a View. The slices that it returns must not be changed.
type Reader struct {
	name    string
	root    *node
	evicted *evicted // in place of the root
	tenure
}

// A tenure says how long the chunks that a reader points to are sure to stay.
type tenure struct {
	db        *DB
	version   int64
	rollbacks int64
	pin       *Pin
}

// Manifest names the view's state.
func (v *View) Manifest() Manifest {
	m := Manifest{Version: v.version, Roots: make([]Root, len(v.trees))}
	for i, r := range v.trees {
		m.Roots[i] = Root{Name: r.name, Hash: r.Hash()}
	}
	return m
}

// Tree returns nil if the version has no such tree.
func (v *View) Tree(name string) *Reader {
	i, found := slices.BinarySearchFunc(v.trees, name, func(r *Reader, name string) int { return strings.Compare(r.name, name) })
	if !found {
		return nil
	}
	return v.trees[i]
}

// Hash is the tree's IAVL hash.
func (r *Reader) Hash() Hash {
	if r.evicted != nil {
		return r.evicted.hash
	}
	return hashOf(r.root)
}

// Size is the number of keys.
func (r *Reader) Size() int64 {
	if r.evicted != nil {
		return r.evicted.size
	}
	return sizeOf(r.root)
}

// Get returns nil if the key is absent.
func (r *Reader) Get(key []byte) ([]byte, error) {
	r, err := r.restored()
	if err != nil {
		return nil, err
	}
	for {
		began := r.db.forwardings.Load()
		value, err := r.db.reads.get(r.db.chunks, r.root, key)
		if again, err := r.judge(err, began); !again {
			return value, err
		}
	}
}

// judge explains a failed read. Room on disk is used again, so a bad checksum is damage only if the chunk should still be
// there. A read that a checkpoint has overtaken may have followed an old pointer, and should start again from the root.
func (t tenure) judge(err error, forwardingsBefore int64) (again bool, _ error) {
	switch {
	case !errors.Is(err, ErrDamaged):
		return false, err
	case t.expired():
		return false, noVersion(t.version)
	case t.db.forwardings.Load() != forwardingsBefore:
		return true, err
	}
	return false, t.db.report(err)
}

func (t tenure) expired() bool {
	if t.pin != nil {
		return t.pin.released.Load()
	}
	return t.version < t.db.unbrokenFrom.Load() || t.rollbacks != t.db.rollbacks.Load()
}

// Export yields every node in IAVL's order. It may take long, so use the reader of a Pin.
func (r *Reader) Export(yield func(ExportNode) error) error {
	r, err := r.restored()
	if err != nil || r.root == nil {
		return err
	}
	for done := int64(0); ; {
		began := r.db.forwardings.Load()
		e := exporter{chunks: r.db.chunks, skip: done, yield: func(n ExportNode) error {
			done++
			return yield(n)
		}}
		if again, err := r.judge(e.export(subtree{node: r.root}), began); !again {
			return err
		}
	}
}

type exporter struct {
	chunks *chunks
	skip   int64 // nodes that an earlier attempt has yielded
	yield  func(ExportNode) error
}

func (e *exporter) export(t subtree) error {
	if nodes := 2*t.size() - 1; nodes <= e.skip {
		e.skip -= nodes
		return nil
	}
	if t.height() == 0 {
		key, value, version := t.leaf()
		return e.yield(ExportNode{Key: key, Value: value, Version: version})
	}
	f, err := e.chunks.glance(t)
	if err != nil {
		return err
	}
	if err := e.export(f.left); err != nil {
		return err
	}
	if err := e.export(f.right); err != nil {
		return err
	}
	return e.yield(ExportNode{Key: f.key, Version: f.version, Height: t.height()})
}
