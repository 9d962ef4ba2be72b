package node

import (
	"errors"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync"
)

// The kinds of store, for the tests that run whole nodes.
type StoreKind = home.StoreKind

const ChunkedStore, StockStore = home.ChunkedStore, home.StockStore

// OnSync has the process call seen with each of an extension's files that it makes durable.
func OnSync(seen func(path string) error) {
	statesync.SyncFile = func(path string) error { return errors.Join(durable.Sync(path), seen(path)) }
}
