// Package storeseam is the chunked store as the standard node sees it, so that only a daemon that asks for that store links it.
package storeseam

import (
	"context"
	"errors"

	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/spf13/cobra"

	"example.org/changeover/node/internal/home"
)

// Linked is nil unless the daemon imports package chunkedstore, which sets it before main begins.
var Linked Driver

// ErrNotLinked is for the chain's developer.
var ErrNotLinked = errors.New(`this daemon does not link the chunked store. Add to its imports: _ "example.org/changeover/node/chunkedstore"`)

// Open is [Driver.Open] for any daemon.
func Open(dir string, settings home.Settings, onDamage func(error)) (Store, error) {
	if Linked == nil {
		return nil, ErrNotLinked
	}
	return Linked.Open(dir, settings, onDamage)
}

// Driver opens the chunked store.
type Driver interface {
	// Open makes an empty store if dir has none. onDamage, if set, hears of any damage that is met later.
	Open(dir string, settings home.Settings, onDamage func(error)) (Store, error)
	// Reopen puts the state in dir under a store that an application has been built on.
	Reopen(store Store, dir string, settings home.Settings) error
	ConvertCommand() *cobra.Command
}

// Store is the chunked store. An application runs on it if its multistore is one of these.
type Store interface {
	storetypes.CommitMultiStore
	// Beside returns a database that carries the store to the application, and closes it too.
	Beside(dbm.DB) dbm.DB
	CanRollBackTo(version int64) bool
	Close() error

	// These go by the disk, and need no application to have loaded the store.
	SavedVersion() int64
	TakeBackTo(version int64) error
	LastSavedKey(store string, prefix []byte) ([]byte, error)
	Scrub(ctx context.Context, rest func()) error
}
