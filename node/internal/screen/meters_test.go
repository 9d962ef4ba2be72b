package screen

import (
	"net"
	"testing"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

func TestOnlyAnUnlistedPeerThatDialsInFromAPublicAddressIsMetered(t *testing.T) {
	public := net.ParseIP("192.0.2.1")
	stranger, listed, dialled, private := mock.NewPeer(public), mock.NewPeer(public), mock.NewPeer(public), mock.NewPeer(net.ParseIP("10.0.0.1"))
	dialled.Outbound = true
	sw := p2p.NewSwitch(config.DefaultP2PConfig(), p2p.NewMultiplexTransport(p2p.DefaultNodeInfo{}, p2p.NodeKey{}, conn.DefaultMConnConfig()))
	reactor, err := Meters(sw, mock.NewReactor(), func(id p2p.ID) bool { return id == listed.ID() })
	require.NoError(t, err)
	require.NotNil(t, fair.MeterOf(reactor.InitPeer(stranger)))
	for _, peer := range []p2p.Peer{listed, dialled, private} {
		require.Nil(t, fair.MeterOf(reactor.InitPeer(peer)))
	}
}
