package pool

import (
	"slices"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// leisure is how many intervals news is gathered for on a bystander's links.
	leisure = 8
	// clientsLinger is how long after a client's transaction a node still counts as having clients.
	clientsLinger = 10 * time.Second
)

// StandBy says whether the node is a validator of which the next blocks have no need. Unless it has clients, it is
// then a bystander: it needs every transaction, but none at once.
// There may be twice as many of those as of validators, and each message costs far more than what is in it.
func (r *Reactor) StandBy(awaited bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited != awaited {
		r.awaited = awaited
		for _, p := range r.peers {
			p.hurry()
		}
	}
}

func (r *Reactor) isBystander() bool {
	return r.awaited && time.Since(r.lastClient) > clientsLinger
}

// isLeisurely reports whether either end of a link is a bystander.
func (r *Reactor) isLeisurely(p *peer) bool { return p.bystander || r.isBystander() }

// untilNews is how long news for a peer is gathered from now.
func (r *Reactor) untilNews(p *peer) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isLeisurely(p) {
		return r.gossip.Interval
	}
	return max(r.gossip.Interval, leisure*r.gossip.Interval-max(0, time.Since(p.briefed)))
}

// takeTurnForNews reports whether a peer is to be told its news, now that an interval has passed. If not, it asks for another.
func (r *Reactor) takeTurnForNews(p *peer) bool {
	if r.isLeisurely(p) && time.Since(p.briefed) < leisure*r.gossip.Interval {
		wait.Ring(p.soon)
		return false
	}
	p.briefed = time.Now()
	return true
}

// noteNew keeps a bystander from holding up its own clients, or a heartbeat on its way to the validators.
func (r *Reactor) noteNew(e *entry) {
	switch {
	case e.class == heartbeats && r.isBystander():
		hasWay := slices.ContainsFunc(r.peers, func(p *peer) bool { return p.listed && !p.bystander })
		for _, p := range r.peers {
			if !p.bystander || !hasWay || e.local { // to hurry all among themselves would leave a large set no leisure
				p.briefed = time.Time{}
				p.hurry()
			}
		}
	case e.class != heartbeats && e.local:
		r.lastClient = time.Now()
	}
}
