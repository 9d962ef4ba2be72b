// Package durable changes files so that the change outlives a loss of power. Syncing a file does not
// sync its name: a file that was created, renamed or removed needs a sync of its folder too.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/libs/tempfile"
)

// Sync is for a file's content, or for the names in a folder.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteFile leaves either the old content or the new, and once it has returned, the new.
func WriteFile(path string, content []byte) error {
	if err := tempfile.WriteFileAtomic(path, content, 0o600); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// Overwrite opens a file that is written in place, and whose every write is synced.
func Overwrite(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err = WriteFile(path, nil); err == nil {
			return os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
		}
	}
	return file, err
}

// MkdirAll makes a folder, and any above it that are missing.
func MkdirAll(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	above := filepath.Dir(filepath.Clean(path))
	if err := MkdirAll(above); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return Sync(above)
}

// Remove is for one file.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}
