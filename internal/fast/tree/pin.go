package tree

import (
	"fmt"
	"sync/atomic"
)

// Pin is a version that is not pruned until Release, nor is the log from it to the latest. It does not outlive the process.
type Pin struct {
	*View
	db       *DB
	base     *checkpoint
	catalog  *catalog
	released atomic.Bool
}

// CheckpointInterval is as in [Options].
func (db *DB) CheckpointInterval() int64 { return db.options.CheckpointInterval }

// Pin holds a checkpoint, or any version that View can give.
func (db *DB) Pin(version int64) (*Pin, error) {
	p, err := db.pinBase(version)
	if err != nil {
		return nil, err
	}
	// Recent versions in memory come to point into later checkpoints, which a pin does not hold. So it has nodes of its own.
	v, err := rebuild(p.base, scope{}, rebuiltView{}, version, tenure{db: db, version: version, pin: p})
	if err != nil {
		p.Release()
		return nil, db.report(err)
	}
	p.View = v.View
	return p, nil
}

func (db *DB) pinBase(version int64) (*Pin, error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	for db.checkpointer.busyWith(version) && db.checkpoints[len(db.checkpoints)-1].version < version {
		db.changed.Wait()
	}
	base, err := db.readableBase(version)
	if i := db.baseOf(version); i >= 0 && db.checkpoints[i].version == version {
		base = db.checkpoints[i]
	} else if err != nil {
		return nil, err
	}
	return db.hold(base), nil
}

// hold pins a checkpoint. db.mu is held.
func (db *DB) hold(c *checkpoint) *Pin {
	if c.pins++; c.pins == 1 {
		c.catalog = &catalog{}
	}
	return &Pin{db: db, base: c, catalog: c.catalog}
}

// Release lets the version be pruned. It may be called again.
func (p *Pin) Release() {
	if p.released.Swap(true) {
		return
	}
	p.db.mu.Lock()
	defer p.db.mu.Unlock()
	if p.base.pins--; p.base.pins == 0 {
		p.base.catalog = nil
	}
}

func (p *Pin) openCatalog() (*catalog, error) {
	if p.version != p.base.version {
		return nil, fmt.Errorf("%w: version %d is not a checkpoint", ErrNoChunk, p.version)
	}
	return p.catalog, p.explain(p.catalog.open(p.db.chunks, p.base.trees))
}

func (p *Pin) explain(err error) error {
	if err != nil && p.released.Load() {
		return noVersion(p.version)
	}
	return p.db.report(err)
}

// Prefetch has the disk begin to read chunks that are about to be served. It leaves any failure for AppendChunk to find.
func (p *Pin) Prefetch(ids []Hash) {
	c, err := p.openCatalog()
	stretches := make([]stretch, 0, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		var at address
		if at, err = c.find(p.base.trees, ids[i]); err == nil {
			stretches = at.appendTo(stretches)
		}
	}
	prefetch(p.db.chunks.file, stretches)
}

// AppendChunk adds to b a chunk of a pinned checkpoint, as Importer.Add takes it.
func (p *Pin) AppendChunk(b []byte, id Hash) ([]byte, error) {
	c, err := p.openCatalog()
	if err != nil {
		return nil, err
	}
	at, err := c.find(p.base.trees, id)
	if err != nil {
		return nil, p.explain(err)
	}
	chunk, err := p.db.chunks.appendWire(b, at.location)
	return chunk, p.explain(err)
}

// Bytes is about the disk that a pinned checkpoint takes on its own.
func (p *Pin) Bytes() (int64, error) {
	c, err := p.openCatalog()
	if err != nil {
		return 0, err
	}
	return c.bytes, nil
}
