package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"
)

// settleTime is how long after a change of primary its successor is given to reach the heights
// that clients have already been told of.
const settleTime = 2 * time.Second

// pool is the roster made safe for concurrent use, and tied to the requests in flight.
type pool struct {
	nodes []Node

	mu       sync.Mutex
	roster   *roster
	terms    []term
	movedAt  time.Time // when the primary last changed
	reported int64     // the highest tip that a client has been told of

	begun      int // terms, so far
	service    Service
	superseded chan struct{} // closed when service changes
}

// term is one stretch of a node's service. Requests and websockets on the node end with it.
type term struct {
	ctx    context.Context
	end    context.CancelFunc
	number int
}

// backend is a node chosen for a request.
type backend struct {
	Node
	index int
	term  context.Context
}

func newPool(nodes []Node) *pool {
	return &pool{nodes: nodes, roster: newRoster(len(nodes)), terms: make([]term, len(nodes)), superseded: make(chan struct{})}
}

func (p *pool) report(node int, h health) {
	p.update(func() { p.roster.report(node, h, time.Now()) })
}

// dismiss forgets a node's health if it is unfit, since nobody will be keeping that fresh.
func (p *pool) dismiss(node int) (dismissed bool) {
	p.update(func() {
		if dismissed = p.roster.grades[node] == unfit; dismissed {
			p.roster.report(node, health{}, time.Now())
		}
	})
	return dismissed
}

func (p *pool) convict(node int, lied bool) {
	p.update(func() { p.roster.convict(node, lied) })
}

func (p *pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	primary := p.roster.primary
	change()
	for node, g := range p.roster.grades {
		t := &p.terms[node]
		if g == unfit && t.ctx != nil {
			t.end()
			*t = term{}
		} else if g != unfit && t.ctx == nil {
			t.ctx, t.end = context.WithCancel(context.Background())
			p.begun++
			t.number = p.begun
		}
	}
	if now := p.describe(); !reflect.DeepEqual(now, p.service) {
		close(p.superseded)
		p.service, p.superseded = now, make(chan struct{})
	}
	if now := p.roster.primary; now != primary {
		p.movedAt = time.Now()
		slog.Info("primary changed", "from", p.name(primary), "to", p.name(now), "tip", p.roster.tip())
	}
}

func (p *pool) describe() Service {
	names := func(nodes []int) (names []string) {
		for _, node := range nodes {
			names = append(names, p.name(node))
		}
		return names
	}
	fit, validators := p.roster.fit()
	service := Service{Terms: map[string]int{}, Fit: names(fit), Validators: names(validators)}
	if p.roster.primary >= 0 {
		service.Primary = p.name(p.roster.primary)
	}
	for node, t := range p.terms {
		if t.ctx == nil {
			continue
		}
		if service.Terms[p.name(node)] = t.number; p.roster.health[node].anyOrder {
			service.AnyOrder = append(service.AnyOrder, p.name(node))
		}
	}
	return service
}

func (p *pool) name(node int) string {
	if node < 0 {
		return "none"
	}
	return p.nodes[node].Name
}

func (p *pool) index(name string) int {
	return slices.IndexFunc(p.nodes, func(n Node) bool { return n.Name == name })
}

// choose picks a node for a request with these headers, other than those already tried.
func (p *pool) choose(header http.Header, tried []int) (backend, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	node := p.roster.primary
	switch wanted, avoided := header.Get(NodeHeader), header.Get(AvoidHeader); {
	case wanted != "":
		if node = p.index(wanted); node < 0 || p.roster.grades[node] == unfit || len(tried) > 0 {
			return backend{}, false
		}
	case len(tried) > 0:
		node = p.roster.best(tried)
	case avoided != "":
		node = p.roster.another(p.index(avoided))
	}
	if node < 0 {
		return backend{}, false
	}
	return backend{Node: p.nodes[node], index: node, term: p.terms[node].ctx}, true
}

// settling reports whether the primary changed a moment ago.
func (p *pool) settling() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.movedAt) < settleTime
}

// regresses notes a tip about to be reported, and says whether a higher one has been.
func (p *pool) regresses(tip int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reported = max(p.reported, tip)
	return tip < p.reported
}

// current returns the nodes that are near the tip, convicted or not, and the lowest of their heights.
func (p *pool) current() (nodes []int, height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	height = p.roster.tip()
	for node, h := range p.roster.health {
		if p.roster.grades[node] != unfit {
			height = min(height, h.height)
		} else if !p.roster.liars[node] {
			continue
		}
		nodes = append(nodes, node)
	}
	return nodes, height
}
