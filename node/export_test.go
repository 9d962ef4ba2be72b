package node

import (
	"errors"

	"example.org/changeover/internal/durable"
)

// The kinds of store, for the tests that run whole nodes.
type StoreKind = storeKind

const ChunkedStore, StockStore = chunkedStore, stockStore

// OnSync has the process call seen with each of an extension's files that it makes durable.
func OnSync(seen func(path string) error) {
	syncFile = func(path string) error { return errors.Join(durable.Sync(path), seen(path)) }
}
