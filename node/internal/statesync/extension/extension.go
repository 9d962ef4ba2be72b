// Package extension moves and checks the state that an application keeps outside the multistore, such as CosmWasm's code.
// A node without it has the right app hash, and then computes wrong results.
//
// The package knows nothing of what an extension holds. It has only the two methods of the SDK's ExtensionSnapshotter.
// One writes the extension out as payloads, by reading whatever the state at a height names. So it is also the
// check: it fails if any of that is missing. The other takes payloads in.
package extension

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"

	"example.org/changeover/internal/compat/cosmos"
)

// Set is an application's extensions, by name.
type Set map[string]snapshottypes.ExtensionSnapshotter

// Of returns those that an application has registered. On an SDK that hides them it panics, which is better than to answer "none".
func Of(manager *snapshots.Manager) Set {
	if manager == nil {
		return nil
	}
	extensions, err := cosmos.SnapshotExtensions(manager)
	if err != nil {
		panic(err)
	}
	return extensions
}

// Names are in the order of the SDK's snapshots.
func (s Set) Names() []string { return slices.Sorted(maps.Keys(s)) }

// Unchecked names those that would take an altered payload from a peer, for all that the node knows.
// An application's own says that it would not by a method ChecksPayloads() bool.
func (s Set) Unchecked() []string {
	return slices.DeleteFunc(s.Names(), func(name string) bool {
		if own, says := s[name].(interface{ ChecksPayloads() bool }); says {
			return own.ChecksPayloads()
		}
		return name == "wasm" || name == "08-wasm" // which keep each payload under its hash, and look it up by the hash in the state
	})
}

// Check fails if an extension cannot find what the state at a height names.
func (s Set) Check(height int64) error {
	_, err := s.list(height, func([]byte) (Payload, error) { return Payload{}, nil })
	return err
}

// list has each extension write out its payloads at a height.
func (s Set) list(height int64, keep func([]byte) (Payload, error)) (Inventory, error) {
	inventory := Inventory{Height: height}
	for _, name := range s.Names() {
		listing := Listing{Name: name, Format: s[name].SnapshotFormat()}
		if err := guarded(name, func() error {
			return s[name].SnapshotExtension(uint64(height), func(content []byte) error {
				payload, err := keep(content)
				listing.Payloads = append(listing.Payloads, payload)
				return err
			})
		}); err != nil {
			return Inventory{}, err
		}
		inventory.Extensions = append(inventory.Extensions, listing)
	}
	return inventory, nil
}

// Restore hands each extension its payloads, even if it has just those already, since that is where some check them
// against the state. The application's state must be at the inventory's height.
func (s Set) Restore(inventory Inventory, from Folder) error {
	for _, listing := range inventory.Extensions {
		if err := guarded(listing.Name, func() error { return restore(s[listing.Name], inventory.Height, listing, from) }); err != nil {
			return err
		}
	}
	return nil
}

func restore(extension snapshottypes.ExtensionSnapshotter, height int64, listing Listing, from Folder) error {
	if !snapshots.IsFormatSupported(extension, listing.Format) {
		return fmt.Errorf("it does not read format %d", listing.Format)
	}
	left := listing.Payloads
	err := extension.RestoreExtension(uint64(height), listing.Format, func() ([]byte, error) {
		if len(left) == 0 {
			return nil, io.EOF
		}
		next := left[0]
		left = left[1:]
		return from.Read(next.Hash)
	})
	if err == nil && len(left) > 0 {
		return errors.New("it left payloads unread")
	}
	return err
}

// guarded makes an error of a panic, which is how the SDK's stores say that a height has been pruned.
func guarded(name string, call func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("the snapshot extension %q: %w", name, err)
		}
	}()
	return call()
}
