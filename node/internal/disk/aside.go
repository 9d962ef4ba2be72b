package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cometdb "github.com/cometbft/cometbft-db"
)

// setAside keeps the first copy of an entry: a later one is a replacement that was never finished.
func (d *Data) setAside(entry string) error {
	if err := os.MkdirAll(d.Path(setAside), 0o700); err != nil {
		return err
	}
	if d.HasSetAside(entry) {
		return os.RemoveAll(d.Path(entry))
	}
	return os.Rename(d.Path(entry), d.Path(setAside, entry))
}

// HasSetAside reports whether an entry has been set aside.
func (d *Data) HasSetAside(entry string) bool { return d.Has(filepath.Join(setAside, entry)) }

// DropSetAside deletes what was set aside, but for the entries named.
func (d *Data) DropSetAside(except ...string) error {
	entries, err := os.ReadDir(d.Path(setAside))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if !slices.Contains(except, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(d.Path(setAside, entry.Name())))
		}
	}
	_ = os.Remove(d.Path(setAside)) // if it is empty
	return err
}

// Shelve moves entries that were set aside to a folder of History, where this package deletes nothing.
func (d *Data) Shelve(folder string, entries []string) error {
	for _, entry := range entries {
		if !d.HasSetAside(entry) {
			continue
		}
		to := d.Path(History, folder, entry)
		if d.Has(filepath.Join(History, folder, entry)) {
			continue // The node has not moved since it shelved that one, so this has nothing more.
		}
		if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
			return err
		}
		if err := errors.Join(os.Rename(d.Path(setAside, entry), to), Sync(filepath.Dir(to)), Sync(d.Path(History)), Sync(d.dir)); err != nil {
			return err
		}
	}
	return nil
}

// OpenShelved opens one of CometBFT's databases where it lies, unless it was found damaged.
func OpenShelved(path string, backend cometdb.BackendType) (cometdb.DB, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(path, condemned)); err == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: errDamaged}
	}
	return cometdb.NewDB(strings.TrimSuffix(filepath.Base(path), ".db"), backend, filepath.Dir(path))
}
