package tree

import "runtime"

// A walk down a large tree waits for memory at every node, and each wait depends on the one before. Many walks that go down
// level by level wait together. So before a few edits are made, their paths are read that way, which leaves them in the core's cache.

// editsPerWarming have paths that fit that cache.
const editsPerWarming = 2*editsPerFork - 1

// A descent is a node, and the edits that belong under it.
type descent struct {
	node     *node
	from, to uint8
}

// warm changes nothing. The edits ascend.
func warm(root *node, edits []Edit) {
	var these, next, ends [editsPerWarming]descent
	level, below, stubs := append(these[:0], descent{root, 0, uint8(len(edits))}), next[:0], ends[:0]
	for ; len(level) > 0; level, below = below, level[:0] {
		for _, d := range level { // with no branch on what is loaded
			if left, right, ok := d.node.linked(); ok {
				left.touch()
				right.touch()
			}
		}
		for _, d := range level {
			left, right, ok := d.node.linked()
			if !ok {
				stubs = append(stubs, d)
				continue
			}
			cut := d.from + uint8(d.node.cut(edits[d.from:d.to]))
			if d.from < cut {
				below = append(below, descent{left, d.from, cut})
			}
			if cut < d.to {
				below = append(below, descent{right, cut, d.to})
			}
		}
	}
	warmAmendments(stubs)
}

// touch loads both of a node's lines. The compiler keeps an atomic load.
func (n *node) touch() { _, _ = n.left.Load(), n.place.Load() }

func warmAmendments(stubs []descent) {
	const lineBytes, mostBytes = 64, 1024 // the processor reads on by itself
	var room [editsPerWarming]*amendment
	found, sum := room[:0], byte(0)
	for _, d := range stubs {
		if at := d.node.place.Load(); at != nil {
			found = append(found, at.amendment)
		}
	}
	for _, a := range found {
		if a != nil && a.paths != nil {
			_ = a.of.successor.Load()
			sum += a.paths[0]
		}
	}
	for _, a := range found {
		for at := lineBytes; a != nil && at < min(len(a.paths), mostBytes); at += lineBytes {
			sum += a.paths[at]
		}
	}
	runtime.KeepAlive(sum)
}
