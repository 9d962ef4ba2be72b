// Package chunkdir knows the chunked store's folder from outside. A node that does not link that store must still see that it holds a state.
package chunkdir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The names of the store's files.
const (
	ChunksName       = "chunks"
	CheckpointPrefix = "checkpoint-"
	LogPrefix        = "log-"
)

var (
	// ErrDamaged means that bytes on this node's own disk are missing or wrong.
	ErrDamaged = errors.New("the store is damaged")
	// ErrImporting means that the folder holds an unfinished import.
	ErrImporting = errors.New("the store is still being imported")
)

// StoredBytes is about the size of the store in a folder, or 0 if there is none.
func StoredBytes(path string) int64 {
	info, err := os.Stat(filepath.Join(path, ChunksName))
	if err != nil {
		return 0
	}
	return info.Size()
}

// IsEmpty reports whether dir is known to hold no version, without opening it. An unfinished import is none.
func IsEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return IsCheckpoint(entry.Name()) || strings.HasPrefix(entry.Name(), LogPrefix)
	})
}

// IsCheckpoint tells by its name a file of which every store with a version has one.
func IsCheckpoint(name string) bool { return strings.HasPrefix(name, CheckpointPrefix) }
