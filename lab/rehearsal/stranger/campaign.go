package stranger

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/recent"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/behaviour"
)

// A campaign is one stranger's part in an `attack`.
type campaign struct {
	*stranger
	band   behaviour.Band
	volume volume
	scout  *scout
	heard  *recent.Set[string]

	mu    sync.Mutex
	raids map[*peerRaid]bool // under way
}

func newCampaign(s *stranger, band behaviour.Band) *campaign {
	return &campaign{stranger: s, band: band, volume: volumeOf(s.FullVolume, band), scout: newScout(s), heard: recent.New[string](1 << 14), raids: map[*peerRaid]bool{}}
}

func (c *campaign) wage(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { c.scout.run(ctx) })
	for _, node := range c.Nodes {
		all.Go(func() { c.besiege(ctx, node) })
	}
	for wait.Sleep(ctx, 2*time.Second) {
		c.tally.flush()
	}
	all.Wait()
	c.tally.flush()
}

// besiege makes every attack on a node, from when it first listens.
func (c *campaign) besiege(ctx context.Context, node Node) {
	if !c.awaitListener(ctx, node.P2P) {
		return
	}
	var all sync.WaitGroup
	var asPeer []*attack
	for _, a := range attacks {
		if !c.makes(a, node) {
			continue
		}
		c.tally.add(a.name, 0)
		switch {
		case a.asPeer != nil:
			asPeer = append(asPeer, a)
		case a.onP2P != nil:
			all.Go(func() { a.onP2P(&portRaid{c, ctx, a, node, node.P2P}) })
		case a.onSwarm != nil:
			all.Go(func() { a.onSwarm(&portRaid{c, ctx, a, node, node.Swarm}) })
		case a.onRPC != nil:
			all.Go(func() { a.onRPC(&portRaid{c, ctx, a, node, node.RPC}) })
		}
	}
	newSiege(c, node, asPeer).run(ctx)
	all.Wait()
}

func (c *campaign) makes(a *attack, on Node) bool {
	chosen := len(c.Only) == 0 || slices.Contains(c.Only, a.name)
	return chosen && (!a.heavy || c.band.Rank < c.volume.heavyAttackers) && (a.onSwarm == nil || on.Swarm != "")
}

func (c *campaign) awaitListener(ctx context.Context, address string) bool {
	for ok := true; ok; ok = wait.Sleep(ctx, redialPause) {
		if socket, err := c.dial(ctx, address, false); err == nil {
			_ = socket.Close()
			return true
		}
	}
	return false
}

// every acts at once, and then after each pause, until ctx ends.
func every(ctx context.Context, pause time.Duration, act func()) {
	for ok := ctx.Err() == nil; ok; ok = wait.Sleep(ctx, pause) {
		act()
	}
}
