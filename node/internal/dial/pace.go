package dial

import (
	"errors"
	"sync"

	"github.com/cometbft/cometbft/p2p"
	"golang.org/x/time/rate"
)

// quickDials is how many connections to one peer may follow each other without a pause.
const quickDials = 5

var errTooOften = errors.New("the peer keeps hanging up")

// Pace keeps a switch from dialling a persistent peer as fast as that peer hangs up. It takes the place of any other peer filter.
//
// A peer that is executing a block does not notice that a connection has closed, and hangs up on each new one as a duplicate.
// CometBFT takes the handshake for success, and so dials again at once. It pauses only after a failure, which this gives it.
func Pace(sw *p2p.Switch) {
	var mu sync.Mutex
	limits := map[p2p.ID]*rate.Limiter{}
	p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, peer p2p.Peer) error {
		if !peer.IsOutbound() || !peer.IsPersistent() {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if limits[peer.ID()] == nil {
			limits[peer.ID()] = rate.NewLimiter(rate.Every(interval), quickDials) // which is as often as Keep dials
		}
		if !limits[peer.ID()].Allow() {
			return errTooOften
		}
		return nil
	})(sw)
}
