// Package durable changes files so that the change outlives a loss of power. Syncing a file does not
// sync its name: a file that was created, renamed or removed needs a sync of its folder too.
package durable

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cometbft/cometbft/libs/tempfile"
	"golang.org/x/sys/unix"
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

// Replace is [WriteFile] for a user's file. It keeps a link to the file, its mode and, if it may, its owner.
func Replace(path string, content []byte) error {
	if _, err := os.Readlink(path); err == nil { // Links among its folders are left to the kernel, which alone can follow some.
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new-*")
	if err != nil {
		return err
	}
	return supplant(path, old, draft, bytes.NewReader(content))
}

// supplant fills a draft, and puts it in the place of a file.
func supplant(path string, old fs.FileInfo, draft *os.File, content io.Reader) error {
	// The draft gets its owner and mode first, or a kill could leave a file that its user cannot read.
	if owner, known := old.Sys().(*syscall.Stat_t); known {
		_ = draft.Chown(-1, int(owner.Gid)) // any member may keep the group
		_ = draft.Chown(int(owner.Uid), -1) // only root may give a file away
	}
	_, err := io.Copy(draft, content)
	if err = errors.Join(err, draft.Chmod(old.Mode().Perm()), draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		_ = os.Remove(draft.Name())
		return err
	}
	return Sync(filepath.Dir(path))
}

// WriteNew is [WriteFile] for content that tells of its own file. That is made first, under the name of a draft.
func WriteNew(path string, content func(draft string) []byte) error {
	if err := Draft(path, content); err != nil {
		return err
	}
	return Publish(path)
}

// Draft is the first half of [WriteNew]. It takes one sync, and leaves the file as it was.
func Draft(path string, content func(draft string) []byte) error {
	draft := path + ".new"
	_ = os.Remove(draft) // which a crash may have left
	file, err := os.OpenFile(filepath.Clean(draft), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content(draft))
	if err = errors.Join(err, file.Close()); err != nil {
		_ = os.Remove(draft)
	}
	return err
}

// Publish is the second half.
func Publish(path string) error {
	if err := os.Rename(path+".new", path); err != nil {
		_ = os.Remove(path + ".new")
		return err
	}
	return Sync(filepath.Dir(path))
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

// Writable reports whether this process may make files in a folder.
func Writable(folder string) bool { return unix.Access(folder, unix.W_OK) == nil }
