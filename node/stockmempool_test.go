package node

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/stretchr/testify/require"
)

func TestACrowdOfStrangersIsNotSentTheMempoolAgain(t *testing.T) {
	listed, dialled := mock.NewPeer(nil), mock.NewPeer(nil)
	dialled.Outbound = true
	peers := []p2p.Peer{listed, dialled}
	for range 40 {
		peers = append(peers, mock.NewPeer(nil))
	}
	chosen := worthResending(peers, func(id p2p.ID) bool { return id == listed.ID() })
	require.Subset(t, chosen, peers[:2])
	require.Len(t, chosen, 2+resentStrangers)
}
