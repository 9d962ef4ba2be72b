package observer

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/recent"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

// chain is what the observer knows of one chain.
type chain struct {
	Chain
	nodes     []*node
	record    *record.Writer
	votes     *recent.Set[string]
	sets      map[string]*cmttypes.ValidatorSet // by hash; only recordBlocks uses it
	consumers []string                          // that it has created, if it is a hub; only recordBlocks uses them
	asking    sync.WaitGroup                    // for what recordBlocks does not wait for

	mu        sync.Mutex
	sightings []sighting    // of ever higher blocks, not yet recorded
	tip       int64         // the highest that any node has announced
	grown     chan struct{} // closed when tip rises
}

type node struct {
	Node
	http  *http.Client
	rpc   *rpchttp.HTTP
	calls jsonrpc.Client // for an answer that rpc reads too slowly

	// Guarded by the chain's lock.
	height int64 // that it last said it had executed
	lies   int   // answers of its that did not verify
}

// sighting says that every height up to this one had been committed by this time.
type sighting struct {
	height int64
	at     time.Time
}

func newChain(cfg Chain, writer *record.Writer) (*chain, error) {
	cfg.FirstHeight = max(1, cfg.FirstHeight)
	c := &chain{
		Chain: cfg, record: writer, votes: recent.New[string](votesRemembered),
		sets: map[string]*cmttypes.ValidatorSet{}, grown: make(chan struct{}),
	}
	for _, n := range cfg.Nodes {
		// Nodes drop a connection that has been idle for 10 s.
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: fetchWindow, IdleConnTimeout: 5 * time.Second, DisableCompression: true}}
		rpc, err := rpchttp.NewWithClient("http://"+n.RPC, "/websocket", client)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", n.Name, err)
		}
		c.nodes = append(c.nodes, &node{Node: n, http: client, rpc: rpc, calls: jsonrpc.Client{HTTP: client, Address: n.RPC}})
	}
	return c, nil
}

func (c *chain) write(n *node, entry record.Entry) {
	entry.Chain, entry.Node = c.ID, n.Name
	c.record.Write(entry)
}

// heard notes the height that a node says it has executed.
func (c *chain) heard(n *node, height int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.height = height
	if height > c.tip {
		c.tip = height
		c.sightings = append(c.sightings, sighting{height, time.Now()})
		close(c.grown)
		c.grown = make(chan struct{})
	}
}

// announced returns the tip, and a channel that is closed when there is a higher one.
func (c *chain) announced() (int64, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tip, c.grown
}

// firstHeard returns when a height was first announced, and forgets those below it.
func (c *chain) firstHeard(height int64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.sightings[0].height < height {
		c.sightings = c.sightings[1:]
	}
	return c.sightings[0].at
}

// holders returns the nodes that have reached a height: first the truthful, and of those the
// ones furthest ahead, which cannot have been paused or killed for long.
func (c *chain) holders(height int64) []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	holders := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.height < height })
	slices.SortStableFunc(holders, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.lies, b.lies), cmp.Compare(b.height, a.height))
	})
	return holders
}

func (c *chain) distrust(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.lies++
}
