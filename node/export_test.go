package node

// The kinds of store, for the tests that run whole nodes.
type StoreKind = storeKind

const ChunkedStore, StockStore = chunkedStore, stockStore
