package tree

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
)

// An Edit sets a key, or with a nil value deletes it.
type Edit struct{ Key, Value []byte }

// editsPerFork are worth a goroutine. They are few, so that many reads wait for a cold disk at once.
const editsPerFork = 64

// write makes the edits as if one by one, and tells made of each whether it changed anything.
//
// A new value for a key that exists leaves the tree's shape alone, and renews the nodes above its leaf, whichever those are
// by then. So it can change places with the edits of other keys, and all such are made first, side by side.
func (e *editor) write(root *node, edits []Edit, made func(edit Edit, changed bool) error) (_ *node, err error) {
	isBatch := len(edits) > 1
	e.opened = opened{}
	for len(edits) > 0 {
		sorted := edits[:ascending(edits)]
		updated := make([]bool, len(sorted))
		if root != nil && len(sorted) > 1 {
			before := e.opened
			if root, err = e.update(root, sorted, updated, false); err != nil {
				return nil, err
			}
			e.opened = before // what it has hashed is not folded
		}
		for i, edit := range sorted {
			changed, before := updated[i], e.opened
			if !changed {
				if root, changed, err = e.edit(root, edit.Key, edit.Value); err != nil {
					return nil, err
				}
			}
			if !changed { // so what it has opened stays so
				e.opened = before
			}
			if err := made(edit, changed); err != nil {
				return nil, err
			}
		}
		edits = edits[len(sorted):]
	}
	if isBatch {
		e.fold(root)
	}
	return root, nil
}

// ascending counts the first edits, for as long as their keys ascend.
func ascending(edits []Edit) int {
	count := 1
	for count < len(edits) && bytes.Compare(edits[count-1].Key, edits[count].Key) < 0 {
		count++
	}
	return count
}

// update makes and marks the edits that give a new value to a key under n. For the others, it only readies their pages.
func (e *editor) update(n *node, edits []Edit, updated []bool, warmed bool) (*node, error) {
	switch {
	case len(edits) == 0:
		return n, nil
	case n.height == 0:
		i, found := slices.BinarySearchFunc(edits, n.key(), func(edit Edit, key []byte) int { return bytes.Compare(edit.Key, key) })
		if !found || edits[i].Value == nil {
			return n, nil
		}
		updated[i] = true
		return e.setAtLeaf(n, newLeaf(edits[i].Key, edits[i].Value, e.version)), nil
	}
	if at := amendable(n); at != nil {
		next, err := e.amend(n, at, edits, updated)
		if err == nil && slices.Contains(updated, false) {
			if p, failure := e.chunks.page(*at); failure == nil {
				_ = p.verify(0) // the edit itself meets any error
			}
		}
		return next, err
	}
	if !warmed && len(edits) <= editsPerWarming {
		warm(n, edits)
		warmed = true
	}
	left, right, err := e.children(n)
	if err != nil {
		return nil, err
	}
	height, size := above(left, right) // now, so that the two waits for memory overlap
	cut := n.cut(edits)
	if min(cut, len(edits)-cut) >= editsPerFork {
		left, right, err = e.updateBoth(left, right, edits, updated, cut)
	} else if left, err = e.update(left, edits[:cut], updated[:cut], warmed); err == nil {
		right, err = e.update(right, edits[cut:], updated[cut:], warmed)
	}
	if err != nil || !slices.Contains(updated, true) {
		return n, err
	}
	n = e.renew(n)
	n.left.unshared, n.right.unshared, n.height, n.size = left, right, height, size
	if !slices.Contains(updated, false) {
		n.seal(0) // while this core has it at hand
	}
	return n, nil
}

// cut counts the edits, which ascend, that belong on the left of an inner node.
func (n *node) cut(edits []Edit) int {
	return sort.Search(len(edits), func(i int) bool { return !n.hasOnLeft(edits[i].Key, prefixOf(edits[i].Key)) })
}

func (e *editor) updateBoth(left, right *node, edits []Edit, updated []bool, cut int) (_, _ *node, err error) {
	var forked sync.WaitGroup
	var failure error
	other := editor{chunks: e.chunks, version: e.version, run: e.run}
	forked.Go(func() { e.run(func() { left, failure = other.update(left, edits[:cut], updated[:cut], false) }) })
	right, err = e.update(right, edits[cut:], updated[cut:], false)
	forked.Wait()
	e.cost.add(other.cost)
	return left, right, cmp.Or(failure, err)
}
