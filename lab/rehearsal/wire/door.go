package wire

import (
	"context"
	"net"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p/conn"
)

// A Door is a proxy that any node may dial. A node gives out its address when nodes find each other by peer exchange.
//
// Only the p2p handshake says who is dialling, and that is encrypted. The rehearsal made every node's key, so the
// door answers with its node's, and then dials that node with the caller's.
type Door struct {
	To             string                    // name of the node
	Listen, Target string                    // host:port
	Keys           map[string]crypto.PrivKey // of that node and all that may dial it, by name
}

// OpenDoor starts a door and returns the address that it listens on.
func (n *Network) OpenDoor(door Door) (string, error) {
	return n.listen(door.Listen, door.To, func(ctx context.Context, hangUp func(), dialler net.Conn) {
		caller, err := conn.MakeSecretConnection(dialler, door.Keys[door.To])
		if err != nil {
			return
		}
		for name, key := range door.Keys {
			if !key.PubKey().Equals(caller.RemotePubKey()) {
				continue
			}
			route := Route{From: name, To: door.To, Target: door.Target}
			if target := n.dial(ctx, dialler, route); target != nil {
				if called, err := conn.MakeSecretConnection(target, key); err == nil {
					n.carry(ctx, hangUp, route, caller, called)
				}
			}
			return
		}
	})
}
