package tree

// Prepared is a write that has been worked out and hashed, and that the tree does not have yet.
type Prepared struct {
	tree     *Tree
	held     tenure
	from, to *node
	cost     memoryCost
	logged   []byte
}

// Prepare does the work of Write, and changes nothing. It is for while a block is voted on. It returns
// nil if the tree has been written to in this version, or if it fails: Write will then meet the same.
func (t *Tree) Prepare(edits []Edit) *Prepared {
	t.mu.RLock()
	p := &Prepared{tree: t, held: t.tenure, from: t.root}
	e, untouched := editor{chunks: t.db.chunks, version: t.editor.version, run: directly}, t.isUntouched()
	t.mu.RUnlock()
	if !untouched {
		return nil
	}
	size := 0
	for _, edit := range edits {
		size += len(edit.Key) + len(edit.Value) + 4
	}
	var err error
	if p.to, p.logged, err = e.writeAndLog(p.from, edits, make([]byte, 0, size), true); err != nil {
		return nil
	}
	p.cost = e.cost
	forest{t.name: p.to}.seal(p.cost)
	return p
}

// Foresee returns what [DB.Working] would, once some writes had been adopted. There must be one at least.
func Foresee(writes []*Prepared) Manifest {
	db := writes[0].tree.db
	db.writing.Lock()
	defer db.writing.Unlock()
	d := db.draft()
	for _, p := range writes {
		d.forest[p.tree.name] = p.to
	}
	return d.forest.manifest(d.version)
}

func (t *Tree) isUntouched() bool {
	return t.logged && !t.fresh && len(t.edits) == 0 && t.broken == nil
}

// Adopt makes a write that the tree has prepared, unless it has changed since.
func (t *Tree) Adopt(p *Prepared) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isUntouched() || t.tenure != p.held || t.root != p.from {
		return false
	}
	t.root, t.edits = p.to, p.logged
	t.editor.cost.add(p.cost)
	return true
}
