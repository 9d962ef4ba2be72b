package load

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const openingInterval = time.Second

// directory is the list of public nodes from which fixed wallets pick theirs. Like a real one it is
// slow to change: a node is listed from when it has first caught up until it leaves for good, whatever befalls it between.
type directory struct {
	nodes   []Node
	goneDir string

	mu     sync.Mutex
	listed []*Node
	turn   int
}

func newDirectory(cfg Fixed) *directory {
	d := &directory{nodes: cfg.Nodes, goneDir: cfg.GoneDir}
	for i := range d.nodes {
		if !d.nodes[i].Joins {
			d.listed = append(d.listed, &d.nodes[i])
		}
	}
	return d
}

// keepListing adds the nodes that join, until ctx ends.
func (d *directory) keepListing(ctx context.Context, c *chain) {
	var watching sync.WaitGroup
	defer watching.Wait()
	for i := range d.nodes {
		if node := &d.nodes[i]; node.Joins {
			watching.Go(func() { d.listOnceCaughtUp(ctx, node, c) })
		}
	}
}

func (d *directory) listOnceCaughtUp(ctx context.Context, node *Node, c *chain) {
	direct := newEndpoint(node.Name, node.RPC)
	for wait.Sleep(ctx, openingInterval) {
		seen, _ := c.position()
		if at, err := direct.locate(ctx); err == nil && seen.height > 0 && at.height >= seen.height {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.listed = append(d.listed, node)
			return
		}
	}
}

// choose keeps a wallet with its node, unless it has none or that has left. The listed nodes take such wallets in turn.
func (d *directory) choose(current *Node) *Node {
	if current != nil && !d.gone(current) {
		return current
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.listed) > 0 {
		d.turn = (d.turn + 1) % len(d.listed)
		if node := d.listed[d.turn]; !d.gone(node) {
			return node
		}
		d.listed = slices.Delete(d.listed, d.turn, d.turn+1)
	}
	if i := slices.IndexFunc(d.nodes, func(node Node) bool { return d.gone(&node) }); i >= 0 {
		return &d.nodes[i] // there is nowhere to go: the payment fails, and the next one looks again
	}
	return &d.nodes[0]
}

func (d *directory) gone(node *Node) bool { return exists(filepath.Join(d.goneDir, node.Name)) }
