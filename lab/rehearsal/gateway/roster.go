package gateway

import (
	"slices"
	"time"
)

const (
	// maxSilence is how much older a node's last answer may be than the newest of any node.
	// It is relative so that a busy machine, which slows them all, takes none out of service.
	maxSilence = time.Second
	// maxLag is how long after the others a node may reach a height. Being one block behind is
	// allowed for longer, since a full block can take seconds to execute.
	maxLag         = time.Second
	maxOneBlockLag = 5 * time.Second
	// startUp is how long the first primary may be replaced by a node that is merely preferred.
	// A chain's gateways would otherwise all stay with whichever node was up first.
	startUp = 5 * time.Second
)

// health is a node's answer to a probe. The zero value is a node that cannot be reached.
type health struct {
	asked      time.Time
	height     int64
	catchingUp bool
	partial    bool // it has the state, but not yet all the history
	validator  bool
	anyOrder   bool
}

func (h health) reachable() bool { return !h.asked.IsZero() }

// grade says how gladly a node is asked. Only the best grade present gets requests.
type grade int

const (
	unfit grade = iota
	// lastResort is at the tip, or a block short of it, without being sure of that: all that
	// may be left in a stall.
	lastResort
	fitButPartial
	fit
)

type sighting struct {
	at     time.Time
	height int64
}

// roster decides which nodes may answer. It does no I/O and reads no clock.
type roster struct {
	health      []health
	liars       []bool
	grades      []grade
	primary     int        // answers clients that have no preference; -1 if none can
	sightings   []sighting // of a new tip, oldest first
	turn        int
	firstHeight int64
	firstBlock  time.Time // when any node first had one
}

func newRoster(nodes int) *roster {
	return &roster{
		health: make([]health, nodes), liars: make([]bool, nodes), grades: make([]grade, nodes),
		firstHeight: 1, primary: -1, sightings: []sighting{{}},
	}
}

// report takes in what was just learned of a node.
func (r *roster) report(node int, h health, now time.Time) {
	r.health[node] = h
	if tip := r.confirmedHeight(); tip > r.tip() {
		r.sightings = append(r.sightings, sighting{now, tip})
	}
	for len(r.sightings) > 1 && now.Sub(r.sightings[1].at) > maxOneBlockLag+maxSilence {
		r.sightings = r.sightings[1:]
	}
	if r.firstBlock.IsZero() && h.height == r.firstHeight {
		r.firstBlock = now
	}
	if r.regrade(); now.Sub(r.firstBlock) < startUp && r.primary >= 0 {
		r.primary = slices.Index(r.grades, r.grades[r.primary])
	}
}

// convict takes a node out of service for contradicting the others, or pardons it.
func (r *roster) convict(node int, lied bool) {
	r.liars[node] = lied
	r.regrade()
}

func (r *roster) regrade() {
	var newest time.Time
	for _, h := range r.health {
		if h.asked.After(newest) {
			newest = h.asked
		}
	}
	for node := range r.health {
		r.grades[node] = r.grade(node, newest)
	}
	if r.primary < 0 || r.grades[r.primary] == unfit || r.grades[r.primary] < slices.Max(r.grades) {
		r.primary = r.best(nil)
	}
}

func (r *roster) grade(node int, newestAnswer time.Time) grade {
	h := r.health[node]
	switch {
	case !h.reachable(), r.liars[node], newestAnswer.Sub(h.asked) > maxSilence:
		return unfit
	case h.catchingUp, h.height < r.tipAt(h.asked.Add(-maxLag))-1, h.height < r.tipAt(h.asked.Add(-maxOneBlockLag)):
		if h.height >= r.tip()-1 {
			return lastResort
		}
		return unfit
	case h.partial:
		return fitButPartial
	default:
		return fit
	}
}

// confirmedHeight is the height of the second highest node, so that one false claim cannot make
// all the others seem late. Of fewer than three nodes, there is no telling, and the highest counts.
func (r *roster) confirmedHeight() int64 {
	var first, second int64
	answering := 0
	for _, h := range r.health {
		if h.height > 0 {
			answering++
			first, second = max(first, h.height), max(second, min(first, h.height))
		}
	}
	if answering < 3 {
		return first
	}
	return second
}

func (r *roster) tip() int64 { return r.sightings[len(r.sightings)-1].height }

func (r *roster) tipAt(t time.Time) int64 {
	for _, s := range slices.Backward(r.sightings) {
		if !s.at.After(t) {
			return s.height
		}
	}
	return 0
}

// best returns the highest node of the best grade that is not among those tried, or -1.
func (r *roster) best(tried []int) int {
	best := -1
	height := func(node int) int64 { return min(r.health[node].height, r.tip()) }
	for node, g := range r.grades {
		if g == unfit || slices.Contains(tried, node) {
			continue
		}
		if best < 0 || g > r.grades[best] || g == r.grades[best] && height(node) > height(best) {
			best = node
		}
	}
	return best
}

// fit lists the nodes that are more than a last resort, and the validators among them.
func (r *roster) fit() (nodes, validators []int) {
	for node, h := range r.health {
		if r.grades[node] >= fitButPartial {
			if nodes = append(nodes, node); h.validator {
				validators = append(validators, node)
			}
		}
	}
	return nodes, validators
}

func (r *roster) another(avoid int) int {
	nodes, validators := r.fit()
	r.turn++
	return another(validators, nodes, r.primary, avoid, r.turn)
}
