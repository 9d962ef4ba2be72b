package screen

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/fair"
)

var errBusy = errors.New("the node is short of CPU, and this address has had its share")

// Meters bounds all the work that is done for strangers: unlisted peers that have dialled in from public addresses.
// It returns the reactor to add to the switch in place of the mux, which readies each connection first.
func Meters(sw *p2p.Switch, mux p2p.Reactor, listed func(p2p.ID) bool) (p2p.Reactor, error) {
	m := &meters{Reactor: mux, listed: listed, allowances: fair.NewAllowances(), room: fair.NewPool(unfinishedBytes), drop: sw.StopPeerGracefully}
	return m, comet.FilterConnections(sw, func(conn net.Conn) error {
		own, _ := netip.ParseAddrPort(conn.LocalAddr().String())
		from := fair.ClientAt(conn.RemoteAddr().String())
		if _, friend := m.friends.Load(from); !friend && from.Public() && own.Port() == sw.NetAddress().Port && !m.allowances.MayDial(from) {
			m.shunner.Shun(comet.ListenerOf(sw), from)
			return errBusy
		}
		return nil
	})
}

type meters struct {
	p2p.Reactor
	listed     func(p2p.ID) bool
	allowances *fair.Allowances
	room       *fair.Pool // for unfinished messages
	drop       func(p2p.Peer)
	shunner    fair.Shunner
	friends    sync.Map // the addresses that listed peers have had, since a handshake comes before any id
}

func (m *meters) InitPeer(peer p2p.Peer) p2p.Peer {
	peer = m.Reactor.InitPeer(peer)
	if from := fair.ClientAt(peer.RemoteAddr().String()); m.listed(peer.ID()) {
		m.friends.Store(from, true)
	} else if from.Public() {
		var meter *fair.Meter
		open := untilQuit{context.Background(), peer.Quit()}
		if !peer.IsOutbound() {
			meter = m.allowances.Meter(open, from)
			peer.Set(fair.MeterKey, meter)
		}
		held, unfinished := newHolding(open, m.room, from, func() { go m.drop(peer) }), comet.Unfinished(peer)
		comet.Meter(peer, func() {
			if meter.Read(); unfinished != nil {
				held.resize(unfinished())
			}
		}, meter.Wrote)
	}
	return peer
}

// untilQuit is a context that ends with a peer.
type untilQuit struct {
	context.Context
	quit <-chan struct{}
}

func (c untilQuit) Done() <-chan struct{} { return c.quit }

func (c untilQuit) Err() error {
	select {
	case <-c.quit:
		return context.Canceled
	default:
		return nil
	}
}
