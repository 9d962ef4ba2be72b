package node

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/fair"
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

// FloodVetting keeps 10 s of refusals waiting for each place, as of a client that the node cannot tell from others.
func FloodVetting() {
	for range 200 * vettedAtOnce {
		go func() {
			for {
				end, _ := vetting.Await(context.Background(), fair.Client{})
				time.Sleep(50 * time.Millisecond)
				end()
			}
		}()
	}
}
