// Package types holds the changeover module's messages and state, and the
// interface that a source of validator sets implements.
package types

const (
	// ModuleName is the module's name in genesis files and on the command line.
	ModuleName = "changeover"
	// StoreKey names the module's store.
	StoreKey = ModuleName
)
