package tree

import (
	"cmp"
	"context"
	"weak"

	"golang.org/x/sync/errgroup"
)

// A checkpoint is a version whose trees are all on disk. It shares with the others every chunk that has not changed.
type checkpoint struct {
	version int64
	trees   []savedTree // by name
	pins    int         // guarded by DB.mu
	catalog *catalog    // while pinned
	// lastDependent is the version being made when nodes had all been pointed at this checkpoint. Versions up to that one may
	// hold nodes that their predecessors have let go of, which a checkpoint of a predecessor will therefore not point elsewhere.
	lastDependent int64
	// lent are the chunks on which later versions rested by then: see [loan]. Only the checkpointer uses it.
	lent weak.Pointer[[]stretch]
}

type savedTree struct {
	name string
	root chunkRoot // of size 0 if the tree is empty
}

// write makes the checkpoint the store's own, once its chunks are durable.
func (c *checkpoint) write(dir folder, store *chunks) error {
	if err := store.sync(); err != nil {
		return err
	}
	b := appendNumber(appendNumber(nil, checkpointFormat), c.version)
	for _, t := range c.trees {
		b = appendChunkRoot(append(appendField(b, t.name), t.root.hash[:]...), t.root)
	}
	return writeChecked(dir, versionedName(checkpointPrefix, c.version), b)
}

// checkpointFormat 2 may have patches and the hashes of groups. Format 1 is the same without them.
const checkpointFormat = 2

func readCheckpoint(dir folder, version int64) (*checkpoint, error) {
	b, err := readChecked(dir, versionedName(checkpointPrefix, version))
	if err != nil {
		return nil, err
	}
	d := decoder{rest: b}
	if d.number() > checkpointFormat {
		return nil, errFormat
	}
	c := &checkpoint{version: d.number()}
	for d.more() {
		c.trees = append(c.trees, savedTree{name: string(d.field()), root: decodeChunkRoot(&d, d.hash())})
	}
	if d.end() != nil || c.version != version {
		return nil, damaged("checkpoint %d is malformed", version)
	}
	return c, nil
}

func (c *checkpoint) manifest() Manifest {
	m := Manifest{Version: c.version, Roots: make([]Root, len(c.trees))}
	for i, t := range c.trees {
		m.Roots[i] = Root{Name: t.name, Hash: t.root.hash}
	}
	return m
}

func (c *checkpoint) forest(store *chunks) (f forest, err error) {
	f = make(forest, len(c.trees))
	for _, t := range c.trees {
		if f[t.name], err = store.rootNode(t.root); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// walk visits the checkpoint's chunks, as chunks.walk does.
func (c *checkpoint) walk(store *chunks, visit func(chunkRoot) (descend bool)) (err error) {
	for _, t := range c.trees {
		if t.root.size == 0 {
			continue
		}
		if failure := store.walk(t.root, visit); err == nil {
			err = failure
		}
	}
	return err
}

// eachChunk calls do for every chunk, on this many goroutines, until it fails. They last, so each grows its stack only once.
func (c *checkpoint) eachChunk(store *chunks, workers int, do func(chunkRoot) error) error {
	group, failed := errgroup.WithContext(context.Background())
	due := make(chan chunkRoot, maxTips)
	for range workers {
		group.Go(func() error {
			for chunk := range due {
				if err := do(chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := c.walk(store, func(chunk chunkRoot) bool {
		select {
		case due <- chunk:
		case <-failed.Done():
		}
		return failed.Err() == nil
	})
	close(due)
	return cmp.Or(group.Wait(), err)
}
