package extension

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"
)

// Files are those in which an application keeps its extensions. It may leave them unsynced, as wasmvm does. A state
// that outlived a loss of power would then name code that did not, and if that befell every node, none could go on.
type Files struct {
	home    string
	folders []string
	sync    func(path string) error
	synced  map[string]stamp
}

// A stamp tells whether a file has been written again: wasmvm does that when the same code is uploaded twice.
type stamp struct {
	bytes    int64
	modified time.Time
}

// FilesIn takes patterns for folders, relative to the home, and the means to make one file or folder durable.
func FilesIn(home string, folders []string, sync func(path string) error) *Files {
	return &Files{home: home, folders: folders, sync: sync, synced: map[string]stamp{}}
}

// Sync makes durable whatever has changed since the last call, and at the first call everything.
// It returns how many files and folders there are.
func (f *Files) Sync() (int, error) {
	found, err := f.survey()
	if err != nil {
		return 0, err
	}
	due := map[string]bool{}
	for name, now := range found {
		if f.synced[name] != now {
			due[name], due[path.Dir(name)] = true, true
		}
		_, known := f.synced[name]
		if _, within := found[path.Dir(name)]; !known && !within { // the folders on the way to it may be new too
			for above := name; above != "."; {
				above = path.Dir(above)
				due[above] = true
			}
		}
	}
	for name := range due {
		if err := f.sync(filepath.Join(f.home, name)); !irrelevant(err) {
			return 0, err
		}
	}
	f.synced = found
	return len(found), nil
}

func (f *Files) survey() (map[string]stamp, error) {
	home, found := os.DirFS(f.home), make(map[string]stamp, len(f.synced))
	note := func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				found[name] = stamp{info.Size(), info.ModTime()}
			}
		}
		if irrelevant(err) {
			return nil
		}
		return err
	}
	for _, pattern := range f.folders {
		matches, err := fs.Glob(home, pattern)
		if err != nil {
			return nil, err
		}
		for _, match := range matches {
			if info, err := fs.Stat(home, match); err == nil && !info.IsDir() { // such as wasmd.log
				continue
			}
			if _, seen := found[match]; seen {
				continue
			}
			if err := fs.WalkDir(home, match, note); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// irrelevant is true of what has just been removed, and of what the application could not read either, such as lost+found.
func irrelevant(err error) bool {
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}
