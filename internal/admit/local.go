package admit

import (
	"sync"

	"example.org/changeover/internal/module/listening"
)

// local has a transport for each address that [Local] was given.
var local sync.Map

// Local has later clients of a node on this machine reach it directly, and not by a proxy.
func Local(rpc listening.RPC) error {
	server, err := parse(rpc.Address)
	if err != nil {
		return err
	}
	transport := network.Clone()
	transport.Proxy, transport.DialContext, transport.DialTLSContext = nil, rpc.Dial, rpc.Dial
	local.Store(server.String(), transport)
	return nil
}
