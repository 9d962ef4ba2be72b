package comet

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testswitch"
)

type meterer struct {
	batcher
	frames, writes, unfinished *atomic.Int64
}

func (m *meterer) InitPeer(peer p2p.Peer) p2p.Peer {
	unfinished := Unfinished(peer)
	m.batched <- BatchFrames(peer) && Meter(peer, func() {
		m.frames.Add(1)
		m.unfinished.Add(int64(min(1, unfinished())))
	}, func() { m.writes.Add(1) })
	return peer
}

func TestAMeterSeesEachFrameAndKeepsNoneBack(t *testing.T) {
	settings, metered, messages := config.DefaultP2PConfig(), make(chan bool, 2), make(chan []byte, 1)
	settings.AllowDuplicateIP = true
	var frames, writes, unfinished atomic.Int64
	switches := p2p.MakeConnectedSwitches(settings, 2, func(_ int, sw *p2p.Switch) *p2p.Switch {
		m := &meterer{batcher{batched: metered, messages: messages}, &frames, &writes, &unfinished}
		m.BaseReactor = *p2p.NewBaseReactor("meterer", m)
		sw.AddReactor("meterer", m)
		return sw
	}, testswitch.Connect)
	for _, sw := range switches {
		t.Cleanup(func() { _ = sw.Stop() })
		require.True(t, <-metered)
	}
	for _, size := range []int{1, 300 << 10, 1} {
		require.True(t, Peers(switches[0])[0].Send(p2p.Envelope{ChannelID: 1, Message: &gogotypes.BytesValue{Value: make([]byte, size)}}))
		select {
		case heard := <-messages:
			require.Len(t, heard, size)
		case <-time.After(30 * time.Second): // and so before any ping
			t.Fatal("the message is still in a buffer")
		}
	}
	require.InDelta(t, 450, frames.Load(), 160, "one or two for each kilobyte")
	require.Positive(t, writes.Load())
	require.Positive(t, unfinished.Load(), "the large message was counted as it came")
}

func TestAFilterIsAskedBeforeAnyHandshake(t *testing.T) {
	transport := p2p.NewMultiplexTransport(p2p.DefaultNodeInfo{}, p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, p2p.MConnConfig(config.DefaultP2PConfig()))
	sw, asked := p2p.NewSwitch(config.DefaultP2PConfig(), transport), make(chan string, 1)
	require.NoError(t, FilterConnections(sw, func(conn net.Conn) error {
		asked <- conn.LocalAddr().String()
		return errors.New("busy")
	}))
	require.NoError(t, transport.Listen(p2p.NetAddress{IP: net.IPv4(127, 0, 0, 1)})) // a node also listens only once it is wired
	t.Cleanup(func() { _ = transport.Close() })
	address := ListenerOf(sw).Addr().String()
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	require.Error(t, err)
	require.Equal(t, address, <-asked)
}

func TestAConnectionsSocketIsFoundBehindTheLimitOnConnections(t *testing.T) {
	for _, limit := range []int{0, 40} {
		transport := p2p.NewMultiplexTransport(p2p.DefaultNodeInfo{}, p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, p2p.MConnConfig(config.DefaultP2PConfig()))
		p2p.MultiplexTransportMaxIncomingConnections(limit)(transport)
		sw, found := p2p.NewSwitch(config.DefaultP2PConfig(), transport), make(chan bool, 1)
		require.NoError(t, FilterConnections(sw, func(conn net.Conn) error {
			found <- SocketOf(conn) != nil
			return errors.New("busy")
		}))
		require.NoError(t, transport.Listen(p2p.NetAddress{IP: net.IPv4(127, 0, 0, 1)}))
		conn, err := net.Dial("tcp", ListenerOf(sw).Addr().String())
		require.NoError(t, err)
		require.True(t, <-found)
		require.NoError(t, errors.Join(conn.Close(), transport.Close()))
	}
}

func TestASwitchsOwnSocketIsFoundBehindItsLimitOnConnections(t *testing.T) {
	for _, limit := range []int{0, 40} {
		transport := p2p.NewMultiplexTransport(p2p.DefaultNodeInfo{}, p2p.NodeKey{}, p2p.MConnConfig(config.DefaultP2PConfig()))
		p2p.MultiplexTransportMaxIncomingConnections(limit)(transport)
		require.NoError(t, transport.Listen(p2p.NetAddress{IP: net.IPv4(127, 0, 0, 1)}))
		require.IsType(t, &net.TCPListener{}, ListenerOf(p2p.NewSwitch(config.DefaultP2PConfig(), transport)))
		require.NoError(t, transport.Close())
	}
}
