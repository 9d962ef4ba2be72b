package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/volume"
)

// The chunked store is not set aside with the rest, since there may be no room for a second (but see spare.go). Most of
// it is usually sound, and it is mended where it lies. Until then this file says that it is not to be opened.
const suspect = "chunked-is-suspect"

// Damaged condemns the data, and has every chunk of the store verified before it is used again:
// a disk that has spoilt one file has often spoilt others.
func (d *Data) Damaged() error {
	if err := d.CheckMovable(); err != nil {
		return err
	}
	if d.Has(Chunked) {
		if err := durable.WriteFile(d.Path(suspect), nil); err != nil {
			return err
		}
	}
	if d.searching.Load() > 0 {
		return d.markReturnable([]byte(bearable))
	}
	return d.MarkUnusable()
}

// StoreIsSuspect reports whether damage was found since the store was last verified.
func (d *Data) StoreIsSuspect() bool { return d.Has(suspect) }

// ClearStoreOfSuspicion is for when nothing unverified is left in it.
func (d *Data) ClearStoreOfSuspicion() error {
	return errors.Join(os.RemoveAll(d.Path(suspect)), durable.Sync(d.dir))
}

// SetStoreAside makes way for a state that cannot be built on the old. The store must be closed.
func (d *Data) SetStoreAside() error {
	if err := d.KeepDoubtedStore(); err != nil {
		return err
	}
	if d.Has(Chunked) {
		if err := d.setAside(Chunked); err != nil {
			return err
		}
	}
	return d.ClearStoreOfSuspicion()
}

// Has reports whether the directory has an entry.
func (d *Data) Has(elements ...string) bool { return exists(d.Path(elements...)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// freeForStore returns what is free on the chunked store's disk.
func (d *Data) freeForStore() (int64, error) { return volume.Free(filepath.Dir(d.Path(Chunked))) }

// SpaceForStore returns how large the chunked store could be: what is free, and what it takes now, unless that is to be kept.
func (d *Data) SpaceForStore(kept bool) (int64, error) {
	space, err := d.freeForStore()
	if err != nil || kept || d.storeInDoubt {
		return space, err
	}
	files, _ := filepath.Glob(filepath.Join(d.Path(Chunked), "*"))
	for _, file := range files {
		var stat syscall.Stat_t
		if syscall.Stat(file, &stat) == nil {
			space += stat.Blocks * 512
		}
	}
	return space, nil
}
