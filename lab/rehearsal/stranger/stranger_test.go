package stranger

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

// A victim is a CometBFT switch that has only block sync's channel, and so hangs up on most attacks.
type victim struct {
	p2p.BaseReactor
	claims  atomic.Int64
	claimer atomic.Pointer[p2p.Peer]
}

func (*victim) GetChannels() []*conn.ChannelDescriptor {
	return []*conn.ChannelDescriptor{{ID: blockSyncChannel, Priority: 1, MessageType: &blocksyncproto.Message{}}}
}

func (v *victim) Receive(e p2p.Envelope) {
	if status, ok := e.Message.(*blocksyncproto.StatusResponse); ok && status.Height > 0 {
		if last := v.claimer.Swap(&e.Src); last == nil || *last != e.Src {
			v.claims.Store(0)
		}
		v.claims.Add(1)
	}
}

func startVictim(t *testing.T, places int) (*victim, string) {
	key, listen := p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, testport.Reserve(t)
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   key.ID(), ListenAddr: listen, Network: "chain", Channels: []byte{blockSyncChannel}, Moniker: "victim",
	}
	config := cmtconfig.DefaultP2PConfig()
	config.AllowDuplicateIP, config.MaxNumInboundPeers = true, places
	transport := p2p.NewMultiplexTransport(info, key, p2p.MConnConfig(config))
	v, sw := &victim{}, p2p.NewSwitch(config, transport)
	v.BaseReactor = *p2p.NewBaseReactor("Victim", v)
	sw.SetLogger(log.NewNopLogger())
	sw.AddReactor("VICTIM", v)
	address, err := info.NetAddress()
	require.NoError(t, err)
	require.NoError(t, transport.Listen(*address))
	require.NoError(t, sw.Start())
	t.Cleanup(func() { _, _ = sw.Stop(), transport.Close() })
	return v, listen
}

// attackWith sets a lone stranger on a node, and returns a way to read what it has recorded.
func attackWith(t *testing.T, node Node, only ...string) (recorded func() map[string]int) {
	dir := t.TempDir()
	config := Config{
		Name: "stranger0", RecordDir: filepath.Join(dir, "record"), BehaviourFile: filepath.Join(dir, "behaviour"), Only: only,
		Address: "127.1.0.1", Keys: [2][]byte{noise(32), noise(32)}, ChainID: "chain", Prefix: "cosmos", Denom: "coin", FeeDenom: "coin", Nodes: []Node{node},
	}
	require.NoError(t, os.Mkdir(config.RecordDir, 0o700))
	require.NoError(t, behaviour.Write(config.BehaviourFile, behaviour.Behaviour{Attack: behaviour.Band{Size: 1}}))
	t.Cleanup(testnet.Go(t, func(ctx context.Context) error { _ = Run(ctx, config); return nil }))
	return func() map[string]int {
		delivered := map[string]int{}
		for _, e := range testnet.Entries(t, config.RecordDir) {
			delivered[e.Attack.Name] += e.Attack.Delivered
		}
		return delivered
	}
}

func TestAnAttackThatLastsIsNotSpoiltByThoseThatGetAStrangerDropped(t *testing.T) {
	t.Parallel()
	v, address := startVictim(t, 10)
	names := []string{"false-height", "invented-keys", "empty-offers", "forged-payments"}
	recorded := attackWith(t, Node{P2P: address, RPC: address}, names...)
	testnet.Await(t, "three claims on one connection", func() bool { return v.claims.Load() >= 3 })
	for _, name := range names {
		testnet.Await(t, name, func() bool { return recorded()[name] > 0 })
	}
	if ownAddress("127.1.0.1") != nil {
		require.Equal(t, net.ParseIP("127.1.0.1").String(), (*v.claimer.Load()).RemoteIP().String())
	}
}

func TestNothingCountsAsDeliveredToANodeThatHasNoRoom(t *testing.T) {
	t.Parallel()
	_, address := startVictim(t, 0)
	rpc := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(rpc.Close)
	recorded := attackWith(t, Node{P2P: address, RPC: strings.TrimPrefix(rpc.URL, "http://")}, "false-height", "rpc-broadcasts")
	testnet.Await(t, "some seconds of attack", func() bool { return recorded()["rpc-broadcasts"] > 4 })
	delivered, tried := recorded()["false-height"]
	require.True(t, tried)
	require.Zero(t, delivered)
}

func TestEveryAttackHasAFileOfItsName(t *testing.T) {
	files, err := filepath.Glob("attack_*.go")
	require.NoError(t, err)
	var expected []string
	for _, name := range Attacks() {
		expected = append(expected, "attack_"+strings.ReplaceAll(name, "-", "_")+".go")
	}
	require.ElementsMatch(t, expected, files)
	require.ErrorContains(t, CheckNames([]string{"garbage", "rubbish"}), `"rubbish"`)
}

func TestFullVolumeSparesNoConnections(t *testing.T) {
	for full, wanted := range map[bool]int{false: 50, true: 1000} {
		band := behaviour.Band{Size: 1}
		raid := &portRaid{campaign: &campaign{stranger: &stranger{Config: Config{Nodes: make([]Node, 8)}}, band: band, volume: volumeOf(full, band)}, node: Node{Proxied: true}}
		require.Equal(t, wanted, raid.share(1000, 40))
	}
}
