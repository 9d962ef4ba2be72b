// Package tree keeps named, versioned trees that have the hashes and proofs of cosmos/iavl, in another layout.
//
// On disk a tree is cut into compressed chunks, each named by the hash of its root, so that it can be verified alone.
// In memory only the paths changed since the last checkpoint are linked nodes. A commit appends the version's changes to
// a log; checkpoints write the changed chunks in the background. README.md has the rest.
package tree
