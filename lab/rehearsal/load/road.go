package load

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/wire"
)

// wallets is the client's name on the wire. No fault names it.
const wallets = "wallets"

var errOutOfService = errors.New("no live, caught-up node")

// A road leads straight to a node, for as long as the gateway has that in service. The client applies
// the network's faults to it, as a proxy would.
type road struct {
	node        string
	term        context.Context
	answering   context.Context // outlasts the term, if the gateway drains
	number      int             // of the term
	end         context.CancelCauseFunc
	wire        *wire.Network
	endpoint    endpoint
	blocks      endpoint // apart, or reading a block could wait its turn, and count in the payments' waits
	connections *connections
	anyOrder    atomic.Bool
	fit         atomic.Bool // the node is more than a last resort
}

// there and back take as long as a message would to the node, and from it.
func (r *road) there() error { return r.wire.Carry(r.term, wallets, r.node) }
func (r *road) back() error  { return r.wire.Carry(r.term, r.node, wallets) }

// answer is back, for the answer to a broadcast.
func (r *road) answer() error { return r.wire.Carry(r.answering, r.node, wallets) }

func (r *road) locate() (position, error) {
	if err := r.there(); err != nil {
		return position{}, err
	}
	at, err := r.endpoint.locate(r.term)
	return at, errors.Join(err, r.back())
}

// roads are those to the nodes that a chain's gateway has in service.
type roads struct {
	turn atomic.Int64

	mu      sync.RWMutex
	service gateway.Service
	open    map[string]*road
}

// to returns nil if the node is not in service.
func (rs *roads) to(node string) *road {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return rs.open[node]
}

func (rs *roads) primary() *road {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return rs.open[rs.service.Primary]
}

func (rs *roads) validators() int {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return len(rs.service.Validators)
}

// locateAnother asks each node but one, in turn, how far it is.
func (rs *roads) locateAnother(avoid string) (position, error) {
	rs.mu.RLock()
	r := rs.open[rs.service.Another(avoid, int(rs.turn.Add(1)))]
	rs.mu.RUnlock()
	if r == nil {
		return position{}, errOutOfService
	}
	return r.locate()
}

// keepRoads opens and closes roads as the gateway says, until ctx ends.
func (c *chain) keepRoads(ctx context.Context, changed chan<- struct{}) {
	for ok := true; ok; ok = wait.Sleep(ctx, pollInterval) {
		_ = gateway.FollowService(ctx, c.RPC, func(service gateway.Service) { // it may not have started yet
			for _, node := range c.layRoads(ctx, service) {
				c.record.Write(record.Entry{Chain: c.ID, Mark: &record.Mark{Kind: record.Ejected, Who: node}})
			}
			wait.Ring(changed)
		})
		c.layRoads(ctx, gateway.Service{})
	}
}

// layRoads returns the nodes whose terms have ended.
func (c *chain) layRoads(ctx context.Context, service gateway.Service) (ejected []string) {
	rs := &c.roads
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.service = service
	for node, r := range rs.open {
		if service.Terms[node] != r.number {
			r.end(errOutOfService)
			delete(rs.open, node)
			c.entrances.drop(node)
			ejected = append(ejected, node)
		}
	}
	for node, number := range service.Terms {
		anyOrder := slices.Contains(c.AnyOrder, node) || slices.Contains(service.AnyOrder, node)
		if rs.open[node] == nil {
			rs.open[node] = c.newRoad(ctx, node, number, anyOrder)
		}
		rs.open[node].anyOrder.Store(anyOrder)
		if fit := slices.Contains(service.Fit, node); rs.open[node].fit.Swap(fit) && !fit {
			c.entrances.drop(node)
		}
	}
	return ejected
}

func (c *chain) newRoad(ctx context.Context, node string, number int, anyOrder bool) *road {
	r := &road{node: node, number: number, wire: c.wire, endpoint: newEndpoint(node, c.Nodes[node]), blocks: newEndpoint(node, c.Nodes[node])}
	r.term, r.end = context.WithCancelCause(ctx)
	r.answering = r.term
	if c.Drains {
		answering, drained := context.WithCancelCause(ctx)
		r.answering = answering
		context.AfterFunc(r.term, func() { time.AfterFunc(gateway.DrainTime, func() { drained(errOutOfService) }) })
	}
	r.connections = newConnections(r.answering, c.Nodes[node], c.connectionsTo(anyOrder))
	context.AfterFunc(r.term, r.connections.turnAway)
	return r
}

// connectionsTo bounds the requests under way at one node. If it takes any order, every payment that
// waits for a block has one. Such a node counts itself crowded once half of its connections wait.
func (c *chain) connectionsTo(anyOrder bool) int {
	if anyOrder {
		return max(c.Connections*9/20, connectionsPerCrowd)
	}
	return c.crowds * connectionsPerCrowd
}
