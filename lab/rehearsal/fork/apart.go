package fork

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// copyMark is in a folder that a rehearsal made, and so may remove.
const copyMark = "made-by-a-rehearsal"

// CheckApart refuses a run's folder and a home of which either is inside the other, before anything is made.
func CheckApart(home, out string) error {
	home, err := filepath.Abs(home)
	if err == nil {
		_, err = os.Stat(home)
	}
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	for _, part := range partsOf(home) {
		switch {
		case isWithin(out, part):
			return fmt.Errorf("--out is inside %s, to which a rehearsal never writes: name a folder elsewhere", part)
		case isWithin(part, out):
			return fmt.Errorf("%s is inside --out, where a rehearsal writes and removes files: name a folder elsewhere", part)
		}
	}
	return nil
}

// partsOf lists a home and what is in it and in its data, any of which may be a link to another disk.
func partsOf(home string) []string {
	parts := []string{home}
	for _, parent := range []string{home, filepath.Join(home, "data")} {
		entries, _ := os.ReadDir(parent) // ReadHome says what a home must have
		for _, entry := range entries {
			parts = append(parts, filepath.Join(parent, entry.Name()))
		}
	}
	return parts
}

// isWithin reports whether an absolute path leads to a folder, or to a place below it.
func isWithin(path, folder string) bool {
	wanted, err := os.Stat(folder)
	for dir := resolve(path); err == nil; dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err == nil && os.SameFile(info, wanted) {
			return true
		}
		if dir == filepath.Dir(dir) {
			break
		}
	}
	return false
}

// resolve follows the links in as much of an absolute path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return resolved
	}
	return filepath.Join(resolve(filepath.Dir(path)), filepath.Base(path))
}

// CheckFree refuses a place for a copy that is taken by anything but an earlier copy, such as a machine that comes back to a run finds.
func CheckFree(place string) error {
	info, err := os.Lstat(place)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := os.Lstat(filepath.Join(place, copyMark)); err != nil || !info.IsDir() {
		return fmt.Errorf("%s is in the way of the copy of --state, and no rehearsal made it: name another folder as --out", place)
	}
	return nil
}

// Keep marks the copy at dir, and moves it to its place.
func Keep(dir, place string) error {
	if err := errors.Join(CheckFree(place), os.WriteFile(filepath.Join(dir, copyMark), nil, 0o600)); err != nil {
		return err
	}
	if err := os.RemoveAll(place); err != nil {
		return err
	}
	return os.Rename(dir, place)
}
