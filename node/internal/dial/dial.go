// Package dial keeps a node connected to its persistent peers. CometBFT's own
// attempts are seconds apart at first, then hours, and then stop.
package dial

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/wait"
)

const interval = 500 * time.Millisecond

// Keep dials each of the comma-separated peers about once a second while it is away, until ctx ends.
func Keep(ctx context.Context, sw *p2p.Switch, peers string) {
	// A reactor that has yet to start would ignore the peer for good.
	for _, reactor := range sw.Reactors() {
		for !reactor.IsRunning() {
			if !wait.Sleep(ctx, interval/50) {
				return
			}
		}
	}
	var dialers sync.WaitGroup
	defer dialers.Wait()
	for _, peer := range commas.Split(peers) {
		dialers.Go(func() {
			for next := rand.N(interval / 10); wait.Sleep(ctx, next); next = pause() {
				if address, err := p2p.NewNetAddressString(peer); err == nil {
					_ = sw.DialPeerWithAddress(address) // fails at once if it is connected
				}
			}
		})
	}
}

// pause has a jitter to part two nodes that dial each other at once, which fails both.
func pause() time.Duration { return interval + rand.N(interval) }
