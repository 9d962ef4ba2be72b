package consensus

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
)

// napTime is the longest that CometBFT's gossip is left asleep, in case something has changed unnoticed.
const napTime = 200 * time.Millisecond

// gossiping is a peer as CometBFT's gossip has it. That looks for something to send after every
// peer_gossip_sleep_duration, on two goroutines for each peer, and each time first asks whether the peer runs.
type gossiping struct{ *peer }

// forGossip has CometBFT's gossip send through us, if the peer understands offers.
func (p *peer) forGossip() p2p.Peer {
	if p.relays() {
		return gossiping{p}
	}
	return p.Peer
}

// IsRunning waits while nothing happens, if the relay serves the peer.
func (g gossiping) IsRunning() bool {
	if g.takesBundles() {
		g.activity.await(g.Quit())
	}
	return g.Peer.IsRunning()
}

// activity is whatever may give the gossip something to send to one peer.
type activity struct {
	// lasts is longer than the gossip's own sleep, so that both goroutines look after each stir.
	lasts time.Duration

	mu      sync.Mutex
	stirred time.Time
	next    chan struct{} // closed at the next stir, and nil unless it is awaited
}

func (a *activity) stir() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.next != nil {
		close(a.next)
	}
	a.stirred, a.next = time.Now(), nil
}

func (a *activity) await(quit <-chan struct{}) {
	a.mu.Lock()
	if time.Since(a.stirred) < a.lasts {
		a.mu.Unlock()
		return
	}
	if a.next == nil {
		a.next = make(chan struct{})
	}
	next := a.next
	a.mu.Unlock()
	select {
	case <-next:
	case <-quit:
	case <-time.After(wait.UntilBeat(napTime)):
	}
}

func (r *Reactor) stirGossip() {
	for _, p := range r.relaying() {
		p.activity.stir()
	}
}
