package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/gateway"
)

const (
	scoutInterval = 200 * time.Millisecond
	// entranceLife keeps wallets from nodes that the gateway no longer offers.
	entranceLife = time.Second
)

// entrances are the nodes that wallets may start on.
//
// A stock node checks transactions and answers queries under one lock, taking callers in turn. If all
// wallets and relayers share a node, the busiest account gets one payment in for each of theirs,
// and falls behind although the chain has room.
type entrances struct {
	mu    sync.Mutex
	known []entrance
	turn  int
}

type entrance struct {
	position
	at time.Time
}

func (e *entrances) add(p position, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.known = slices.DeleteFunc(e.known, func(old entrance) bool { return old.node == p.node || now.Sub(old.at) > entranceLife })
	e.known = append(e.known, entrance{p, now})
}

func (e *entrances) drop(node string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.known = slices.DeleteFunc(e.known, func(old entrance) bool { return old.node == node })
}

// next returns, each in turn, the nodes known to have executed a height. It returns "" if none is.
func (e *entrances) next(executed int64) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	for range e.known {
		e.turn++
		if candidate := e.known[e.turn%len(e.known)]; candidate.height >= executed {
			return candidate.node
		}
	}
	return ""
}

// keepScouting learns of the gateway's nodes, one after another. A node that does not answer holds up no other.
// It hurries if there are many, or most would be forgotten before their next turn, and a few would take all the wallets.
func (c *chain) keepScouting(ctx context.Context) {
	const quickest, mostScouts = 4, 64
	scouts := make(chan struct{}, mostScouts)
	haste := func() int { return min(c.crowds, quickest) * max(gateway.UsualLanes, c.roads.validators()) }
	for wait.Sleep(ctx, scoutInterval*gateway.UsualLanes/time.Duration(haste())) {
		seen, _ := c.position()
		scouts <- struct{}{}
		go func() {
			c.scout(seen.node)
			<-scouts
		}()
	}
}

// scout leaves the primary to the relayers, unless the load is so heavy that every validator must take its share.
func (c *chain) scout(primary string) {
	if c.crowds > 1 {
		primary = ""
	}
	other, err := c.roads.locateAnother(primary)
	if err != nil || other.node == primary {
		return
	}
	// Such a node holds a payment until it has the one before. Without this the busiest wallets,
	// whose last block is always newer than a scout's news, would all start on the primary.
	if r := c.roads.to(other.node); r != nil && r.anyOrder.Load() && c.crowds > 1 {
		other.height += patienceBlocks
	}
	c.entrances.add(other, time.Now())
}
