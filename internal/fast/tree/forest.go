package tree

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A forest has the root of each tree, nil for an empty one.
type forest map[string]*node

// sealForks spreads the hashing of a busy tree over up to 2^sealForks goroutines, once it has this many bytes of new nodes.
const (
	sealForks = 3
	busyBytes = 64 << 10
)

func (c memoryCost) total() int64 { return c.grown + c.replaced }

func (c *memoryCost) add(other memoryCost) {
	c.grown, c.replaced, c.loans = c.grown+other.grown, c.replaced+other.replaced, append(c.loans, other.loans...)
	for name, more := range other.byTree {
		if c.byTree == nil {
			c.byTree = map[string]treeCost{}
		}
		c.byTree[name] = treeCost{c.byTree[name].grown + more.grown, c.byTree[name].replaced + more.replaced}
	}
}

func (c *memoryCost) addTree(name string, its memoryCost) {
	if its.grown != 0 || its.replaced != 0 {
		its.byTree = map[string]treeCost{name: {its.grown, its.replaced}}
	}
	c.add(its)
}

// seal hashes all trees, side by side if that much has changed.
func (f forest) seal(changed memoryCost) {
	var trees sync.WaitGroup
	for _, root := range f {
		switch {
		case root == nil || root.hashed:
		case changed.total() < busyBytes:
			root.seal(0)
		default:
			trees.Go(func() { root.seal(sealForks) })
		}
	}
	trees.Wait()
}

func (f forest) names() []string { return slices.Sorted(maps.Keys(f)) }

// view is for a sealed forest.
func (f forest) view(version int64, t tenure) *View {
	v := &View{version: version}
	for _, name := range f.names() {
		v.trees = append(v.trees, &Reader{name: name, root: f[name], tenure: t})
	}
	return v
}

func (f forest) manifest(version int64) Manifest { return f.view(version, tenure{}).Manifest() }

func (v *View) forest() forest {
	f := make(forest, len(v.trees))
	for _, r := range v.trees {
		f[r.name] = r.root
	}
	return f
}

// apply makes the changes, each tree on its own goroutine, and does not hash. Nodes that were sealed are left as they were.
// The goroutines that it starts have run do their work.
func (f forest) apply(store *chunks, c changeset, run func(work func())) (cost memoryCost, err error) {
	for _, change := range c.trees {
		if _, ok := f[change.name]; !ok && change.fate != planted {
			return cost, errMalformed
		}
	}
	roots, editors := make([]*node, len(c.trees)), make([]editor, len(c.trees))
	var group errgroup.Group
	for i, change := range c.trees {
		if editors[i] = (editor{chunks: store, version: c.version, run: run}); change.fate == edited {
			roots[i] = f[change.name]
		}
		group.Go(func() (err error) {
			run(func() { roots[i], err = editors[i].writeEncoded(roots[i], change.edits) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return cost, err
	}
	for i, change := range c.trees {
		cost.addTree(change.name, editors[i].cost)
		if f[change.name] = roots[i]; change.fate == felled {
			delete(f, change.name)
		}
	}
	return cost, nil
}

func directly(work func()) { work() }

// writeEncoded goes in batches, since an edit takes far more memory here than in the changeset, which may be a stranger's.
func (e *editor) writeEncoded(root *node, encoded []byte) (*node, error) {
	const batchSize = 1 << 13
	var batch []Edit
	flush := func() (err error) {
		root, err = e.write(root, batch, func(_ Edit, changed bool) error {
			if !changed {
				return errMalformed // No such edit is logged, so it is a peer's padding.
			}
			return nil
		})
		batch = batch[:0]
		return err
	}
	err := eachEdit(encoded, func(key, value []byte) error {
		if batch = append(batch, Edit{key, value}); len(batch) < batchSize {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return root, err
}

// replay applies a version from our own log. Hashing is most of the work, and is needed only where a version will be used.
func (f forest) replay(db *DB, of scope, version int64, seal bool) (memoryCost, error) {
	encoded, err := db.log.read(version)
	if err != nil {
		return memoryCost{}, err
	}
	var cost memoryCost
	c, err := decodeChangeset(encoded)
	if err == nil {
		c.trees = slices.DeleteFunc(c.trees, func(t treeChange) bool { return of.excludes(t.name) })
		cost, err = f.apply(db.chunks, c, directly)
	}
	if errors.Is(err, errMalformed) {
		return cost, damaged("the changeset of version %d: %w", version, err)
	}
	if err != nil || !seal {
		return cost, err
	}
	f.seal(cost)
	if of.name == "" && !bytes.Equal(f.manifest(version).AppHash(), c.appHash) || of.name != "" && hashOf(f[of.name]) != of.hash {
		return cost, damaged("the log leads to the wrong hash at version %d", version)
	}
	return cost, nil
}
