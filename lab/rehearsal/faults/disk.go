package faults

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const signStateFile = "priv_validator_state.json"

// A disk is a node's data folder, which holds its sign state too, and a backup of it.
type disk struct {
	home string
	// stock is true of a node whose binary won't start without a sign-state file.
	stock bool
}

func (d disk) data() string   { return filepath.Join(d.home, "data") }
func (d disk) backup() string { return filepath.Join(d.home, "data.backup") }

// wipe takes every folder but the configuration, since a daemon may keep state beside its data, as wasmd does its contracts.
func (d disk) wipe() error {
	entries, err := os.ReadDir(d.home)
	for _, entry := range entries {
		if path := filepath.Join(d.home, entry.Name()); entry.IsDir() && entry.Name() != "config" && path != d.backup() {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(d.data(), 0o700); err != nil || !d.stock {
		return err
	}
	return os.WriteFile(filepath.Join(d.data(), signStateFile), []byte(`{"height":"0","round":0,"step":0}`), 0o600)
}

// hasGuard reports whether a node with our signing guard has run in the home.
func (d disk) hasGuard() bool {
	_, err := os.Stat(filepath.Join(d.home, "config", "signing_lock.json"))
	return err == nil
}

// restoreConfig leaves only new copies of what an operator backs up: the keys, the genesis file and the settings.
func (d disk) restoreConfig() error {
	config := filepath.Join(d.home, "config")
	entries, err := os.ReadDir(config)
	for _, entry := range entries {
		path := filepath.Join(config, entry.Name())
		if filepath.Ext(path) == ".toml" || slices.Contains([]string{"genesis.json", "node_key.json", "priv_validator_key.json"}, entry.Name()) {
			err = errors.Join(err, copyFile(path, path+".copy"), os.Rename(path+".copy", path))
		} else {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// discardChain is what the operator of a stock node does when it won't run on its data.
func (d disk) discardChain() error {
	entries, err := os.ReadDir(d.data())
	for _, entry := range entries {
		if entry.Name() != signStateFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.data(), entry.Name())))
		}
	}
	return err
}

// backUp copies the data of a node that is paused or down.
func (d disk) backUp() error {
	if err := os.RemoveAll(d.backup()); err != nil {
		return err
	}
	return clone(d.data(), d.backup())
}

// rollBack restores the backup. A node that has none yet had no data then.
func (d disk) rollBack() error {
	if _, err := os.Stat(d.backup()); err != nil {
		return d.wipe()
	}
	if err := os.RemoveAll(d.data()); err != nil {
		return err
	}
	return clone(d.backup(), d.data())
}

// clone links the files that are never written again, so that gigabytes take milliseconds.
func clone(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			target := filepath.Join(to, strings.TrimPrefix(path, from))
			switch {
			case entry.IsDir():
				err = os.MkdirAll(target, 0o700)
			case immutable(path):
				err = os.Link(path, target)
			case entry.Type().IsRegular():
				err = copyFile(path, target)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a system call that was under way at the pause has removed it
		}
		return err
	})
}

func immutable(path string) bool {
	isChunk := filepath.Base(filepath.Dir(filepath.Dir(filepath.Dir(path)))) == "snapshots"
	return isChunk || filepath.Ext(path) == ".ldb" || filepath.Ext(path) == ".sst"
}

func copyFile(from, to string) error {
	source, err := os.Open(filepath.Clean(from))
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(filepath.Clean(to), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// corrupt flips bytes in about half of the data files. Damage to all would
// always show as the node starts, and the damage found later is the harder test.
func (d disk) corrupt(random *rand.Rand) (flipped []string, _ error) {
	const mostFiles = 64
	files, err := d.dataFiles()
	if err != nil {
		return nil, err
	}
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, path := range files[:min((len(files)+1)/2, mostFiles)] {
		if err := flipBytes(path, random); err != nil {
			return nil, err
		}
		flipped = append(flipped, filepath.ToSlash(strings.TrimPrefix(path, d.data()+string(filepath.Separator))))
	}
	return flipped, nil
}

func (d disk) dataFiles() (files []string, err error) {
	notData := []string{signStateFile, "LOG", "LOG.old", "LOCK"}
	err = filepath.WalkDir(d.data(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || slices.Contains(notData, entry.Name()) {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

// flipBytes works in place, since a file may be gigabytes. One that may be linked into the backup is copied first.
func flipBytes(path string, random *rand.Rand) error {
	const flips = 3 // odd, so that they can't cancel out
	if immutable(path) {
		if err := errors.Join(copyFile(path, path+".copy"), os.Rename(path+".copy", path)); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(filepath.Clean(path), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	for i := 0; i < flips && err == nil; i++ {
		at, flipped := int64(random.IntN(int(size))), []byte{0}
		if _, err = file.ReadAt(flipped, at); err == nil {
			flipped[0] ^= 0xff
			_, err = file.WriteAt(flipped, at)
		}
	}
	return errors.Join(err, file.Close())
}
