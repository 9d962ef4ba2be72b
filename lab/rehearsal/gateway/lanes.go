package gateway

import (
	"cmp"
	"sync"
)

// UsualLanes is how many lanes a gateway has, unless it knows over three times as many nodes.
const UsualLanes = 16

// Lanes is how many of so many nodes a gateway probes at one time, if that is set to so many, or to zero.
// Probing all of hundreds would cost more than serving does.
func Lanes(setting, nodes int) int { return min(nodes, cmp.Or(setting, max(UsualLanes, nodes/3))) }

// A lane is a place in service, which one node has at a time.
//
// It begins with a range of the nodes, and waits there even if none has started, so that a set that
// joins has lanes before it takes over. Once its range has served and then failed throughout, it takes
// any node that has no lane. So the lanes of a set that has left go to the nodes that are alive.
type lane struct {
	*claims
	node     int
	from, to int
	served   bool
	failures int // since it last served
	roams    bool
}

// claims are what a gateway's lanes share.
type claims struct {
	spare bool // there are more nodes than lanes

	mu    sync.Mutex
	taken []bool
	last  int // that a roaming lane took. They share it, so that they do not all try the same dead nodes.
}

func newLanes(nodes, count int) (lanes []*lane) {
	shared := &claims{spare: nodes > count, taken: make([]bool, nodes)}
	for i := range count {
		from, to := i*nodes/count, (i+1)*nodes/count
		lanes, shared.taken[from] = append(lanes, &lane{claims: shared, node: from, from: from, to: to}), true
	}
	return lanes
}

func (l *lane) mayMove() bool { return l.spare }

// stay is for a lane whose node is in service.
func (l *lane) stay() { l.served, l.failures = true, 0 }

// move gives up a node that is unfit for the next that has no lane, which may be the same.
func (l *lane) move() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.taken[l.node] = false
	l.failures++
	if l.roams = l.roams || l.served && l.failures >= l.to-l.from; l.roams {
		l.last = l.freeAfter(l.last, 0, len(l.taken))
		l.node = l.last
	} else {
		l.node = l.freeAfter(l.node, l.from, l.to)
	}
	l.taken[l.node] = true
}

// freeAfter goes round a range, which must have a node without a lane.
func (c *claims) freeAfter(node, from, to int) int {
	for {
		if node = from + (node+1-from)%(to-from); !c.taken[node] {
			return node
		}
	}
}
