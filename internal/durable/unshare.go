package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.org/changeover/internal/volume"
)

// copySlack is what a copy leaves free.
const copySlack = 64 << 20

// Unshare comes before a file is changed in place. If the file has other hard links, as in a backup, it leaves those the content, and gives path a copy.
func Unshare(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	draftPath := filepath.Clean(path + ".new")
	_ = os.Remove(draftPath) // which a crash may have left
	old, err := os.Stat(path)
	if err != nil || old.Sys().(*syscall.Stat_t).Nlink <= 1 {
		return err
	}
	if free, err := volume.Free(filepath.Dir(path)); err == nil && free < old.Size()+copySlack {
		return fmt.Errorf("%s has another hard link, as in a backup, and must be copied before it changes: free %d MB more, or move that backup to another disk",
			path, (old.Size()+copySlack-free)>>20+1)
	}
	shared, err := os.Open(path)
	if err != nil {
		return err
	}
	defer shared.Close()
	draft, err := os.OpenFile(draftPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return supplant(path, old, draft, shared)
}
