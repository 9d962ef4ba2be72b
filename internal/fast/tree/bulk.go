package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// ExportNode is a node as IAVL exports it: children before their parent, and the left before the right.
type ExportNode struct {
	Key, Value []byte
	Version    int64
	Height     int8
}

// Build fills an empty tree, in the store's first version, with what Set would make of count ascending keys. It calls
// leaves from several goroutines, for ranges of a few thousand, and streams to disk. emit copies what it is given.
func (t *Tree) Build(count int64, leaves func(from, to int64, emit func(key, value []byte))) error {
	return t.load(func(b bulk) (*node, error) { return b.build(count, leaves) })
}

// Import fills an empty tree, in the store's first version, from an IAVL export. next returns io.EOF at the end.
// An export that is not of a sound tree gives ErrForged. The caller must still check the hash.
func (t *Tree) Import(next func() (ExportNode, error)) error {
	return t.load(func(b bulk) (*node, error) { return b.restore(next) })
}

func (t *Tree) load(fill func(bulk) (*node, error)) error {
	if t.logged || t.root != nil {
		return fmt.Errorf("tree %s can be loaded in bulk only while it is empty, in the first version", t.name)
	}
	root, err := fill(bulk{saver: saver{chunks: t.db.chunks}, version: t.editor.version})
	if err != nil {
		return fmt.Errorf("loading tree %s: %w", t.name, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.root = root
	return nil
}

// bulk puts a tree together from the bottom up, saving each chunk as soon as it is known to be one.
type bulk struct {
	saver   saver
	version int64
}

// A branch is a finished subtree that has no parent yet.
type branch struct {
	root              *node
	firstKey, lastKey []byte
}

func leafBranch(key, value []byte, version int64) branch {
	leaf := newLeaf(key, value, version)
	return branch{leaf, leaf.key(), leaf.key()}
}

func join(left, right branch, version int64) (branch, error) {
	if bytes.Compare(left.lastKey, right.firstKey) >= 0 {
		return branch{}, errOutOfOrder
	}
	return branch{newInner(right.firstKey, left.root, right.root, version), left.firstKey, right.lastKey}, nil
}

// bottomAt returns the node, if any, that n's height proves to be at the bottom of an index chunk.
func bottomAt(n *node) *node {
	left, right, _ := n.linked()
	switch {
	case n.height <= span:
		return nil
	case atBottom(n.height, n.height):
		return n
	case left.height == level(n.height)*span:
		return left
	case right.height == level(n.height)*span:
		return right
	}
	return nil
}

// shed saves the children of a node at the bottom of an index chunk, and lets go of their memory.
func (b bulk) shed(bottom *node) error {
	left, right, _ := bottom.linked()
	for _, child := range []*node{left, right} {
		child.seal(0)
		root, err := b.saver.save(subtree{node: child})
		if err != nil {
			return err
		}
		child.unlink(place{chunk: new(root.address)})
	}
	return nil
}

// leftShare is how many of n leaves, set in ascending order, end up on the left. Rotations always leave a perfect tree
// there, and double it when the right would otherwise hold more than twice as many.
func leftShare(n int64) int64 {
	share := int64(1)
	for 3*share < n {
		share *= 2
	}
	return share
}

// assemble makes the tree of ascending insertion over [from, to), taking ranges no longer than grain from part, in order.
func (b bulk) assemble(from, to, grain int64, part func(from, to int64) branch) (branch, error) {
	if to-from <= grain {
		return part(from, to), nil
	}
	middle := from + leftShare(to-from)
	left, err := b.assemble(from, middle, grain, part)
	if err != nil {
		return branch{}, err
	}
	right, err := b.assemble(middle, to, grain, part)
	if err != nil {
		return branch{}, err
	}
	whole, err := join(left, right, b.version)
	if err != nil {
		return branch{}, err
	}
	if bottom := bottomAt(whole.root); bottom != nil {
		err = b.shed(bottom)
	}
	return whole, err
}

// buildGrain is the smallest perfect tree that sheds all but its root.
const buildGrain = 2 * maxTips * maxTips

func (b bulk) build(count int64, leaves func(from, to int64, emit func(key, value []byte))) (*node, error) {
	if count <= 0 {
		return nil, nil
	}
	parts := map[int64]*branch{}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for from := int64(0); from < count && failed.Err() == nil; {
		part, start, end := new(branch), from, partEnd(from, count)
		group.Go(func() (err error) {
			*part, err = b.buildPart(start, end, leaves)
			return err
		})
		parts[from], from = part, end
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	whole, err := b.assemble(0, count, buildGrain, func(from, _ int64) branch { return *parts[from] })
	return whole.root, err
}

// partEnd returns the end of the range that assemble asks for at start.
func partEnd(start, count int64) int64 {
	from, to := int64(0), count
	for to-from > buildGrain {
		if middle := from + leftShare(to-from); start < middle {
			to = middle
		} else {
			from = middle
		}
	}
	return to
}

func (b bulk) buildPart(from, to int64, leaves func(from, to int64, emit func(key, value []byte))) (branch, error) {
	made := make([]branch, 0, to-from)
	leaves(from, to, func(key, value []byte) { made = append(made, leafBranch(key, value, b.version)) })
	if int64(len(made)) != to-from {
		return branch{}, fmt.Errorf("got %d leaves for the range from %d to %d", len(made), from, to)
	}
	return b.assemble(0, to-from, 1, func(i, _ int64) branch { return made[i] })
}

func (b bulk) restore(next func() (ExportNode, error)) (*node, error) {
	// Data chunks are hashed and compressed beside the stream. An index chunk waits for those below it.
	var shedding errgroup.Group
	shedding.SetLimit(runtime.GOMAXPROCS(0))
	defer shedding.Wait() //nolint:errcheck // Checked on every path that has no error of its own.
	var stack []branch
	for {
		exported, err := next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if stack, err = b.push(stack, exported); err != nil {
			return nil, forged("exported node %X: %w", exported.Key, err)
		}
		switch bottom := bottomAt(stack[len(stack)-1].root); {
		case bottom == nil:
		case level(exported.Height) == 1:
			shedding.Go(func() error { return b.shed(bottom) })
		default:
			if err := shedding.Wait(); err != nil {
				return nil, err
			}
			if err := b.shed(bottom); err != nil {
				return nil, err
			}
		}
	}
	if len(stack) > 1 {
		return nil, forged("the export ends early")
	}
	if err := shedding.Wait(); err != nil || len(stack) == 0 {
		return nil, err
	}
	return stack[0].root, nil
}

func (b bulk) push(stack []branch, n ExportNode) ([]branch, error) {
	if n.Version < 0 || n.Version > b.version {
		return nil, fmt.Errorf("version %d in a tree of version %d", n.Version, b.version)
	}
	if n.Height == 0 && len(stack) <= maxHeight {
		return append(stack, leafBranch(n.Key, n.Value, n.Version)), nil
	}
	if len(stack) < 2 {
		return nil, errors.New("no children")
	}
	left, right := stack[len(stack)-2], stack[len(stack)-1]
	whole, err := join(left, right, n.Version)
	switch {
	case err != nil:
		return nil, err
	case n.Height != whole.root.height || min(left.root.height, right.root.height) < n.Height-2:
		return nil, errors.New("wrong height, or out of balance")
	case !bytes.Equal(n.Key, right.firstKey):
		return nil, errors.New("its key is not the first on its right")
	}
	return append(stack[:len(stack)-2], whole), nil
}
