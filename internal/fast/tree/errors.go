package tree

import (
	"errors"
	"fmt"

	"example.org/changeover/internal/chunkdir"
)

var (
	// ErrDamaged means that bytes on this node's own disk are missing or wrong.
	ErrDamaged = chunkdir.ErrDamaged
	// ErrForged means that data from outside is wrong. None of it was kept.
	ErrForged = errors.New("forged state")
	// ErrNoVersion means that a version was pruned or rolled back, or is not committed yet.
	ErrNoVersion = errors.New("no such version")
	// ErrNoChunk means that a chunk is not here.
	ErrNoChunk = errors.New("no such chunk")
	// ErrImporting means that the folder holds an unfinished import.
	ErrImporting = chunkdir.ErrImporting

	// errChangedInMemory is no damage: the next start goes on from the checkpoint before.
	errChangedInMemory = errors.New("a part of the state has changed since it was hashed: check this machine's memory")

	errClosed = errors.New("the store is closed")
	errFormat = errors.New("the store was written by a later release")
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

func forged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrForged, fmt.Errorf(format, args...))
}

func noVersion(version int64) error { return fmt.Errorf("%w: %d", ErrNoVersion, version) }
