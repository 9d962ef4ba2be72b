// Package types holds the changeover module's messages and state, and the
// interface that a source of validator sets implements.
package types

import "encoding/binary"

const (
	// ModuleName is the module's name in genesis files and on the command line.
	ModuleName = "changeover"
	// StoreKey names the module's store.
	StoreKey = ModuleName
	// ConsensusVersion rises with each release that computes other app hashes than the last.
	ConsensusVersion = 5
	// ChangeoversPrefix begins the key of each changeover in that store.
	ChangeoversPrefix = 1
)

// ChangeoverKey is where a changeover is stored, for whoever wants a proof of it.
func ChangeoverKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ChangeoversPrefix}, id)
}

// VersionKey is where the store has the [ConsensusVersion] that it has been migrated to.
const VersionKey = 9

// MigratedAtKey is where it has the height of the block that did that, if any did.
const MigratedAtKey = 61
