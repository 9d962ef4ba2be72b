package multistore

import (
	"bytes"
	"context"

	"cosmossdk.io/store/types"
)

// A node uses these on the trees themselves, whether or not an application has loaded the store.

// SavedVersion is the last that the trees have committed.
func (s *Store) SavedVersion() int64 { return s.db.Latest().Version }

// TakeBackTo forgets all that came after a version. No application may have loaded the store.
func (s *Store) TakeBackTo(version int64) error { return s.db.Rollback(version) }

// LastSavedKey returns the highest key with a prefix in the store of that name, or nil.
func (s *Store) LastSavedKey(store string, prefix []byte) ([]byte, error) {
	entries := s.db.Tree(store)
	if entries == nil {
		return nil, nil
	}
	last := entries.Iterator(prefix, types.PrefixEndBytes(prefix), false)
	defer last.Close()
	if !last.Valid() {
		return nil, last.Error()
	}
	return bytes.Clone(last.Key()), last.Error()
}

// Scrub reads and hashes all that a restart would need. It calls rest between its steps.
func (s *Store) Scrub(ctx context.Context, rest func()) error { return s.db.Scrub(ctx, rest) }
