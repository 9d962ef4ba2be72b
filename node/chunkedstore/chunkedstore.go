// Package chunkedstore links the chunked store into a node, with the swarm by which nodes fetch it from each other.
// A daemon that sets [example.org/changeover/node.Options.ChunkedStore] imports it, unless it imports package fast:
//
//	import _ "example.org/changeover/node/chunkedstore"
package chunkedstore

import (
	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/standard/memory"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/swarmseam"
	"example.org/changeover/node/internal/storeseam"
)

func init() { storeseam.Linked, swarmseam.NewServer = driver{}, newServer }

type driver struct{}

func (driver) Open(dir string, settings home.Settings, onDamage func(error)) (storeseam.Store, error) {
	options := storeOptions(settings)
	options.OnDamage = onDamage
	store, err := multistore.Open(dir, options)
	if err != nil {
		return nil, err
	}
	return store, nil
}

func (driver) Reopen(store storeseam.Store, dir string, settings home.Settings) error {
	return store.(*multistore.Store).Reopen(dir, storeOptions(settings))
}

func storeOptions(c home.Settings) tree.Options {
	return tree.Options{MemoryBytes: c.StoreMemoryBytes(), CheckpointInterval: c.CheckpointInterval, KeepChangesets: c.KeepChangesets, Lent: memory.ForCaches.Load}
}
