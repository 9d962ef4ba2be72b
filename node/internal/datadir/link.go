package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/changeover/internal/durable"
)

// An operator may make a database a link, to have it on another disk. The link is then never touched. What it leads to is set aside
// and shelved on that disk, in a folder beside it whose name has this ending, and an empty folder takes its place.
const besideSuffix = ".former"

// target returns where an entry's link leads, whether or not anything is there. It is empty if the entry is no link.
func (d *Data) target(entry string) (target string) {
	const mostLinks = 40 // as in Linux
	path := filepath.Join(d.dirOf(entry), entry)
	for range mostLinks {
		next, err := os.Readlink(path)
		if err != nil {
			break
		}
		if folder, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil && !filepath.IsAbs(next) {
			next = filepath.Join(folder, next)
		}
		path = filepath.Clean(next)
		target = path
	}
	return target
}

// Written returns every folder that may be on a disk of its own: [Data.Dirs], and those that links lead to.
func (d *Data) Written() []string {
	dirs := d.Dirs()
	for _, entry := range chainEntries {
		if target := d.target(entry); target != "" {
			dirs = append(dirs, target)
		}
	}
	return dirs
}

// places are the folders that may have something set aside or shelved.
func (d *Data) places() []string {
	places := d.Dirs()
	for _, entry := range chainEntries {
		if target := d.target(entry); target != "" {
			places = append(places, target+besideSuffix)
		}
	}
	return places
}

// access is replaced by a test, since root may write anywhere.
var access = unix.Access

// isFixed is true of a mount point, and of a link to one or into a folder that cannot be written. Those cannot be renamed.
func (d *Data) isFixed(entry string) bool {
	path := d.Path(entry)
	return exists(path) && (isMountPoint(path) || d.target(entry) != "" && access(filepath.Dir(path), unix.W_OK) != nil)
}

// isMountPoint also knows a bind mount, which has its parent's device. Linux refuses a rename across mounts before it looks for the file.
func isMountPoint(dir string) bool {
	const absent = ".no-such-file"
	return errors.Is(syscall.Rename(filepath.Join(dir, absent), filepath.Join(filepath.Dir(dir), absent)), syscall.EXDEV)
}

// These name the files of a LevelDB, and of the SDK's store of snapshots. A mount point may have others.
var (
	levelDBFile  = regexp.MustCompile(`^(\d+\.(ldb|sst|log|tmp)|MANIFEST-\d+|CURRENT(\.\w+)?|LOCK|LOG(\.old)?|\..+\.synced)$`)
	snapshotFile = regexp.MustCompile(`^(\d+|metadata\.db)$`)
)

// drop sets aside a damaged database that can be made again, or else empties it.
func (d *Data) drop(entry string) error {
	d.mark(entry)
	if !d.isFixed(entry) {
		return d.setAside(entry)
	}
	if slices.Contains(indexes, entry) {
		if err := d.keepIndexWithin(entry); err != nil {
			return err
		}
	}
	own := levelDBFile
	if entry == Snapshots {
		own = snapshotFile
	}
	return removeLast(d.Path(entry), condemned, own.MatchString)
}

// checkLink refuses a link that leads nowhere, unless the node has taken away what was there. Otherwise a disk is not mounted.
func (d *Data) checkLink(entry string) error {
	target := d.target(entry)
	if target == "" || d.Has(entry) {
		return nil
	}
	if _, err := os.Stat(target + besideSuffix); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is a link to %s, which does not exist: mount its disk, make that folder, or remove the link", entry, target)
	}
	return nil
}

// refill gives a link an empty folder to lead to, if the node has taken away what was there.
func (d *Data) refill(entry string) error {
	if err := d.checkLink(entry); err != nil || d.target(entry) == "" || d.Has(entry) {
		return err
	}
	if err := d.noteUnmade(entry); err != nil {
		return err
	}
	return durable.MkdirAll(d.target(entry))
}
