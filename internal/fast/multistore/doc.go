// Package multistore is a multistore for the Cosmos SDK with IAVL's hashes and proofs, and another layout on
// disk. Nodes that use it and nodes on stock IAVL share one chain.
//
// The trees are in package tree. This package is what the SDK sees of them: a chain passes store.Option to
// baseapp, and is otherwise unchanged. store/README.md lists where it differs from the stock multistore.
package multistore
