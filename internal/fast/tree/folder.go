package tree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/durable"
)

// The files of a store. A prefix is followed by a version.
const (
	chunksName       = chunkdir.ChunksName
	checkpointPrefix = chunkdir.CheckpointPrefix
	logPrefix        = chunkdir.LogPrefix
	receiptsName     = "import"
	targetName       = "import-target"
	draftName        = "draft"
)

// A folder is all that the store asks of a file system. Tests supply one that can lose power.
type folder interface {
	open(name string, flags int) (file, error) // as os.OpenFile
	list() ([]string, error)
	rename(from, to string) error
	remove(name string) error
	sync() error // makes creations, renamings and removals durable
	close() error
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	Size() (int64, error)
}

type diskFolder struct{ dir *os.File }

type diskFile struct{ *os.File }

func lockFolder(path string) (folder, error) {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	parent, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use: %w", path, err), dir.Close())
	}
	return diskFolder{dir}, nil
}

func (f diskFolder) path(name string) string { return filepath.Join(f.dir.Name(), name) }

func (f diskFolder) open(name string, flags int) (file, error) {
	if flags != os.O_RDONLY {
		if err := durable.Unshare(f.path(name)); err != nil {
			return nil, err
		}
	}
	opened, err := os.OpenFile(f.path(name), flags, 0o600)
	return diskFile{opened}, err
}

func (f diskFolder) list() ([]string, error) {
	entries, err := os.ReadDir(f.dir.Name())
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (f diskFolder) rename(from, to string) error { return os.Rename(f.path(from), f.path(to)) }
func (f diskFolder) remove(name string) error     { return os.Remove(f.path(name)) }
func (f diskFolder) sync() error                  { return f.dir.Sync() }

// close unlocks explicitly: a child process that is just being started may hold a copy of the descriptor.
func (f diskFolder) close() error {
	return errors.Join(syscall.Flock(int(f.dir.Fd()), syscall.LOCK_UN), f.dir.Close())
}

func (f diskFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func versionedName(prefix string, version int64) string {
	return fmt.Sprintf("%s%012d", prefix, version)
}

// versionsNamed returns, in ascending order, the versions that follow the prefix in these names.
func versionsNamed(prefix string, names []string) (versions []int64) {
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, prefix)
		if version, err := strconv.ParseInt(digits, 10, 64); ok && err == nil {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions
}

// fill takes a file that is too short, or a sector that twice cannot be read, for damage.
func fill(b []byte, f file, offset int64) error {
	_, err := f.ReadAt(b, offset)
	if errors.Is(err, syscall.EIO) {
		_, err = f.ReadAt(b, offset)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = damaged("reading %d bytes at %d: %w", len(b), offset, err)
	}
	return err
}

func readAt(f file, offset, length int64) ([]byte, error) {
	b := make([]byte, length)
	return b, fill(b, f, offset)
}

func readFile(dir folder, name string) ([]byte, error) {
	f, err := dir.open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return readAt(f, 0, size)
}

// replaceFile leaves either the old content or the new, whenever the power fails.
func replaceFile(dir folder, name string, content []byte) error {
	f, err := dir.open(draftName, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(content, 0)
	if err := errors.Join(err, f.Truncate(int64(len(content))), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := dir.rename(draftName, name); err != nil {
		return err
	}
	return dir.sync()
}

func removeFile(dir folder, name string) error {
	if err := dir.remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return dir.sync()
}

func writeChecked(dir folder, name string, content []byte) error {
	return replaceFile(dir, name, binary.BigEndian.AppendUint32(content, checksum(content)))
}

func readChecked(dir folder, name string) ([]byte, error) {
	b, err := readFile(dir, name)
	if err != nil {
		return nil, err
	}
	end := len(b) - 4
	if end < 0 || checksum(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return nil, damaged("%s fails its checksum", name)
	}
	return b[:end], nil
}
