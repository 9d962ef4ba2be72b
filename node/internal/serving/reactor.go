package serving

import "github.com/cometbft/cometbft/p2p"

// Peers declares each message to a reactor a [Request]. A connection outlives a panic in one, by dropping the peer.
func Peers(reactor p2p.Reactor) p2p.Reactor { return receiving{reactor} }

type receiving struct{ p2p.Reactor }

func (r receiving) Receive(e p2p.Envelope) { As(Request, func() { r.Reactor.Receive(e) }) }
