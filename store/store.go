// Package store lets a chain keep its state in the chunked store: a multistore with IAVL's hashes and
// proofs, and another layout on disk. It is several times as fast as IAVL, and a new node can fetch it
// from many peers at once, since each chunk verifies alone. Nodes that use it and nodes on stock IAVL
// share one chain, and a changeover needs neither in particular.
//
// A chain passes [Option] to baseapp, sets [example.org/changeover/node.Options.ChunkedStore], and imports
// [example.org/changeover/node/chunkedstore]. Each operator then chooses a store in app.toml.
//
// The code is in internal/fast/multistore, which is what the SDK sees, and internal/fast/tree, which is what the disk sees.
package store

import (
	dbm "github.com/cosmos/cosmos-db"

	"github.com/cosmos/cosmos-sdk/baseapp"

	"example.org/changeover/internal/fast/multistore"
)

// Option makes an application use the chunked store that db carries, where db is what the SDK gave the
// application. Any other database leaves it on stock IAVL. It must be the first of baseapp's options,
// since others configure the store that they find.
func Option(db dbm.DB) func(*baseapp.BaseApp) { return multistore.Option(db) }

// Open opens the chunked store in dir, or makes one there, and returns db carrying it. Closing the
// result closes both. A node does this for itself: Open is for a chain's tests and tools.
func Open(dir string, db dbm.DB) (dbm.DB, error) {
	chunked, err := multistore.Open(dir, multistore.Options{})
	if err != nil {
		return nil, err
	}
	return chunked.Beside(db), nil
}
