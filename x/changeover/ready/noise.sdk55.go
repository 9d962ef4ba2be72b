//go:build ignore

package ready

import (
	"errors"
	"net"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/libp2p/go-libp2p/core/peer"
)

const hasNoise = true

// listenByNoise is what CometBFT would do at that address: the signer knows the node by its node key, and no other signer is let in.
func listenByNoise(address, nodeKeyFile string) (net.Listener, error) {
	if nodeKeyFile == "" {
		return nil, errNoNoise
	}
	signer, hostAndPort, err := privval.ParseNoiseAddr(address)
	if err != nil {
		return nil, err
	}
	key, err := p2p.LoadOrGenNodeKey(nodeKeyFile)
	if err != nil {
		return nil, err
	}
	plain, err := net.Listen("tcp", hostAndPort)
	if err != nil {
		return nil, err
	}
	secured, err := privval.NewNoiseListener(plain, key.PrivKey, []peer.ID{signer})
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return secured, nil
}
