package swarmseam

import (
	"math"
	"net"
	"strconv"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
)

const (
	// ReactorName is the Announcer's name in a switch.
	ReactorName = "SWARM"

	addressKey = "swarm/address"
)

// ports is how a node tells its CometBFT peers the port of its server.
var ports = mux.Protocol[*gogotypes.UInt32Value]{ID: mux.SwarmPort, Lane: mux.Urgent, MaxBytes: 16, New: func() *gogotypes.UInt32Value { return new(gogotypes.UInt32Value) }}

// Announcer lets nodes that are peers find each other's servers. Only a port is announced,
// so that a peer cannot send the node to any machine but its own.
type Announcer struct {
	p2p.BaseReactor
	port int
}

// NewAnnouncer returns a reactor that announces a port, unless that is zero.
func NewAnnouncer(port int) *Announcer {
	a := &Announcer{port: port}
	a.BaseReactor = *p2p.NewBaseReactor("Swarm", a)
	return a
}

// AddPeer implements p2p.Reactor.
func (a *Announcer) AddPeer(peer p2p.Peer) {
	if a.port > 0 {
		ports.TrySend(peer, &gogotypes.UInt32Value{Value: uint32(a.port)})
	}
}

// Announcements takes one from each connection.
func Announcements() mux.Handler {
	return ports.Handler(func(from p2p.Peer, port *gogotypes.UInt32Value) error {
		if port.Value > 0 && port.Value <= math.MaxUint16 && from.Get(addressKey) == nil {
			from.Set(addressKey, net.JoinHostPort(from.RemoteIP().String(), strconv.Itoa(int(port.Value))))
		}
		return nil
	})
}

// Addresses lists the servers of the peers that have announced one.
func (a *Announcer) Addresses() []string { return a.AddressesOf(func(p2p.ID) bool { return true }) }

// AddressesOf lists those of some peers.
func (a *Announcer) AddressesOf(chosen func(p2p.ID) bool) (addresses []string) {
	for _, peer := range comet.Peers(a.Switch) {
		if address, ok := peer.Get(addressKey).(string); ok && chosen(peer.ID()) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
