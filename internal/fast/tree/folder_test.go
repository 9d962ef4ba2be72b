package tree

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
)

// memoryFolder is a folder that remembers what has been synced, and so can show what a loss of power might leave.
type memoryFolder struct {
	mu             sync.Mutex
	files, durable map[string]*memoryFile
	unsynced       []func(map[string]*memoryFile)
	// beforeChange is called, with mu held, before anything that changes the disk. An error makes the change fail.
	beforeChange func() error
}

type memoryFile struct {
	dir              *memoryFolder
	content, durable []byte
	unsynced         []fileChange
}

// A fileChange with no bytes is a truncation.
type fileChange struct {
	offset int64
	bytes  []byte
}

func newMemoryFolder() *memoryFolder {
	return &memoryFolder{files: map[string]*memoryFile{}, durable: map[string]*memoryFile{}}
}

// afterPowerLoss keeps what was synced, and of the rest any share, in any combination, torn anywhere. mu must be held.
func (d *memoryFolder) afterPowerLoss(random *rand.Rand) *memoryFolder {
	share := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	entries, image := maps.Clone(d.durable), newMemoryFolder()
	for _, change := range d.unsynced {
		if random.Float64() < share {
			change(entries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		content := bytes.Clone(entries[name].durable)
		for _, change := range entries[name].unsynced {
			for _, shred := range change.shred(random) {
				if random.Float64() < share {
					content = shred.applyTo(content)
				}
			}
		}
		image.files[name] = &memoryFile{dir: image, content: content, durable: bytes.Clone(content)}
	}
	image.durable = maps.Clone(image.files)
	return image
}

func (c fileChange) shred(random *rand.Rand) (shreds []fileChange) {
	for len(c.bytes) > 1 && len(shreds) < 3 {
		cut := 1 + random.IntN(len(c.bytes)-1)
		shreds = append(shreds, fileChange{c.offset, c.bytes[:cut]})
		c = fileChange{c.offset + int64(cut), c.bytes[cut:]}
	}
	return append(shreds, c)
}

func (c fileChange) applyTo(content []byte) []byte {
	if end := int(c.offset) + len(c.bytes); end > len(content) {
		content = append(content, make([]byte, end-len(content))...)
	}
	if c.bytes == nil {
		return content[:c.offset]
	}
	copy(content[c.offset:], c.bytes)
	return content
}

func (d *memoryFolder) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.beforeChange != nil {
		if err := d.beforeChange(); err != nil {
			return err
		}
	}
	return do()
}

func (d *memoryFolder) edit(change func(map[string]*memoryFile)) {
	change(d.files)
	d.unsynced = append(d.unsynced, change)
}

func (d *memoryFolder) open(name string, flags int) (file, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[name] == nil && flags&os.O_CREATE == 0 {
		return nil, os.ErrNotExist
	}
	if d.files[name] == nil {
		f := &memoryFile{dir: d}
		d.edit(func(files map[string]*memoryFile) { files[name] = f })
	}
	return d.files[name], nil
}

func (d *memoryFolder) list() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *memoryFolder) rename(from, to string) error {
	return d.change(func() error {
		f := d.files[from]
		d.edit(func(files map[string]*memoryFile) {
			delete(files, from)
			files[to] = f
		})
		return nil
	})
}

func (d *memoryFolder) remove(name string) error {
	return d.change(func() error {
		d.edit(func(files map[string]*memoryFile) { delete(files, name) })
		return nil
	})
}

func (d *memoryFolder) sync() error {
	return d.change(func() error {
		d.durable, d.unsynced = maps.Clone(d.files), nil
		return nil
	})
}

func (d *memoryFolder) close() error { return nil }

func (f *memoryFile) edit(c fileChange) error {
	return f.dir.change(func() error {
		f.content, f.unsynced = c.applyTo(f.content), append(f.unsynced, c)
		return nil
	})
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return len(b), f.edit(fileChange{offset, bytes.Clone(b)})
}

func (f *memoryFile) Truncate(size int64) error { return f.edit(fileChange{offset: size}) }

func (f *memoryFile) Sync() error {
	return f.dir.change(func() error {
		for _, c := range f.unsynced {
			f.durable = c.applyTo(f.durable)
		}
		f.unsynced = nil
		return nil
	})
}

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	if int(offset)+len(b) > len(f.content) {
		return 0, io.EOF
	}
	return copy(b, f.content[offset:]), nil
}

func (f *memoryFile) Size() (int64, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return int64(len(f.content)), nil
}

func (f *memoryFile) Close() error { return nil }
