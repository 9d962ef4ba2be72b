package pulse

import (
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/mux"
)

var protocol = mux.Protocol[*Pulse]{ID: mux.Pulses, Lane: mux.Urgent, MaxBytes: 1024, New: func() *Pulse { return new(Pulse) }}

// Handler takes peers' pulses.
func (p *Pulses) Handler() mux.Handler { return protocol.BundleHandler(p.receive) }

func (p *Pulses) receive(from p2p.Peer, pulses []*Pulse) error {
	if p.listed(from.ID()) {
		p.learn(pulses)
	}
	for _, m := range pulses {
		m.ByStranger = m.ByStranger || !p.listed(from.ID())
		if err := p.spread(m, from); err != nil {
			return err
		}
	}
	return nil
}

// spread sends news to every other listed peer, so one that withholds it changes nothing while there is any other way.
// Strangers get only word of a late block, and a little later: the ages of a steady stream would show which node is the validator's.
func (p *Pulses) spread(m *Pulse, from p2p.Peer) error {
	news, err := p.take(m)
	if news == nil {
		return err
	}
	envelope, patience := protocol.Envelope(news), time.Duration(p.patience.Load())
	var strangers []p2p.Peer
	for _, peer := range p.peers() {
		switch {
		case peer == from || !mux.Speaks(peer):
		case p.listed(peer.ID()):
			mux.Post(peer, envelope, patience)
		case news.Undecided:
			strangers = append(strangers, peer)
		}
	}
	if len(strangers) > 0 {
		time.AfterFunc(rand.N(beat), func() {
			for _, peer := range strangers {
				peer.TrySend(envelope)
			}
		})
	}
	return nil
}
