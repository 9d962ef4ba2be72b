package signer_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/node/internal/signer"
)

// sentried has two validators, each with a sentry as its only peer.
func sentried(t *testing.T) (n *network, validators, sentries []*node) {
	t.Helper()
	n = newNetwork(t, true, 1, 1, 0, 0)
	validators, sentries = n.nodes[:2], n.nodes[2:]
	for i, v := range validators {
		v.apart[validators[1-i]], v.apart[sentries[1-i]] = true, true
	}
	return n, validators, sentries
}

// jammer is a stranger that greets each peer with a quorum probe of invented keys.
type jammer struct{ p2p.BaseReactor }

func (*jammer) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: signer.Channel, Priority: 1, RecvMessageCapacity: 2 << 20, MessageType: &gogotypes.BytesValue{}}}
}

func (*jammer) AddPeer(peer p2p.Peer) {
	calls := make([]map[string]any, 256)
	for i := range calls {
		pub, _ := cryptoenc.PubKeyToProto(ed25519.GenPrivKey().PubKey())
		key, _ := pub.Marshal()
		calls[i] = map[string]any{"key": key, "says": 15}
	}
	text, _ := json.Marshal(map[string]any{"following": true, "missing": true, "calls": calls})
	peer.Send(p2p.Envelope{ChannelID: signer.Channel, Message: &gogotypes.BytesValue{Value: text}})
}

func jam(t *testing.T, target *node) {
	t.Helper()
	key := p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}
	info := target.comet.NodeInfo().(p2p.DefaultNodeInfo)
	info.DefaultNodeID, info.Channels = key.ID(), []byte{signer.Channel}
	cfg := target.config().P2P
	sw, j := p2p.NewSwitch(cfg, p2p.NewMultiplexTransport(info, key, p2p.MConnConfig(cfg))), new(jammer)
	j.BaseReactor = *p2p.NewBaseReactor("Jammer", j)
	sw.AddReactor("JAMMER", j)
	sw.SetNodeInfo(info)
	require.NoError(t, sw.Start())
	t.Cleanup(func() { _ = sw.Stop() })
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(target.nodeKey.ID(), target.address))
	require.NoError(t, err)
	require.NoError(t, sw.DialPeerWithAddress(address))
}

func TestASetBehindSentriesResumesAmongStrangers(t *testing.T) {
	n, validators, sentries := sentried(t)
	start(n.nodes...)
	sentries[0].advance(3)
	for _, sentry := range slices.Repeat(sentries, 12) {
		jam(t, sentry)
	}
	stop(validators...)
	start(validators...)
	sentries[0].advance(3)
	require.Empty(t, n.doubleSigns())
}

func TestASetBehindStockSentriesAdoptsTheGuardAndResumes(t *testing.T) {
	n, validators, sentries := sentried(t)
	n.backups = true
	for _, node := range n.nodes {
		node.stock = true
	}
	start(n.nodes...)
	sentries[0].advance(3)
	for range 2 {
		stop(validators...)
		validators[0].stock, validators[1].stock = false, false
		start(validators...)
		sentries[0].advance(3)
	}
	require.Empty(t, n.doubleSigns())
}

// They have lost their sign state backups too, so only what consensus brings from the sentries can stop them.
func TestASetRestoredBehindStockSentriesDoesNotSignTwice(t *testing.T) {
	n, validators, sentries := sentried(t)
	sentries[0].stock, sentries[1].stock = true, true
	start(n.nodes...)
	sentries[0].advance(3)
	stop(validators...)
	restore := []func(){validators[0].backUp(), validators[1].backUp()}
	start(validators...)
	sentries[0].advance(5)
	stop(validators...)
	restore[0]()
	restore[1]()

	start(validators...)
	for _, v := range validators {
		require.Eventually(t, func() bool { return v.height() >= sentries[0].height() && v.guard.Status().Cause == "no_quorum" }, deadline, poll)
	}
	require.Never(t, func() bool { return len(n.doubleSigns()) > 0 }, 400*poll, poll)
}

func TestRemoteSignersAdoptTheGuardAndThenAnswerRollCalls(t *testing.T) {
	n := newNetwork(t, true, 1, 1)
	n.nodes[0].stock, n.nodes[1].stock = true, true
	start(n.nodes...)
	n.nodes[0].advance(3)
	stop(n.nodes[1]) // so the other votes at a height that stays undecided
	stop(n.nodes[0])

	signers := map[*node]*privval.FilePV{}
	for _, v := range n.nodes {
		cfg, elsewhere := v.config(), filepath.Join(t.TempDir(), "state.json")
		require.NoError(t, os.Rename(cfg.PrivValidatorStateFile(), elsewhere))
		v.stock, signers[v] = false, privval.LoadFilePV(cfg.PrivValidatorKeyFile(), elsewhere)
	}
	for range 2 {
		var servers []*privval.SignerServer
		for v, signer := range signers {
			socket := filepath.Join(t.TempDir(), "s")
			v.remote = "unix://" + socket
			dialer := privval.NewSignerDialerEndpoint(log.NewNopLogger(), privval.DialUnixFn(socket), privval.SignerDialerEndpointConnRetries(10_000))
			servers = append(servers, testsigner.NewServer(dialer, chainID, signer))
			require.NoError(t, servers[len(servers)-1].Start())
		}
		start(n.nodes...)
		n.nodes[0].advance(3)
		stop(n.nodes...)
		for _, server := range servers {
			require.NoError(t, server.Stop())
		}
	}
	require.Empty(t, n.doubleSigns())
}

func TestAnOperatorOverridesTheGuardOfARunningNode(t *testing.T) {
	n := newNetwork(t, true, 1, 1)
	alone := n.nodes[0]
	start(alone)
	require.Eventually(t, func() bool { return alone.guard.Status().Cause == "no_quorum" }, deadline, poll)
	status := alone.guard.Status()
	require.Equal(t, nodestatus.Signing{Cause: "no_quorum", Reason: status.Reason, PresentPower: 1, TotalPower: 2, Override: "1/0/0"}, status)

	require.ErrorContains(t, signer.Override(t.Context(), alone.config(), "2/0/0"), "not after 2/0/0")
	require.NoError(t, signer.Override(t.Context(), alone.config(), "1/0/0"))
	require.Zero(t, alone.guard.Status())

	stop(alone)
	start(alone)
	require.Eventually(t, func() bool { return alone.guard.Status().Cause == "no_quorum" }, deadline, poll)
}

// One of four is down, and another has lost its machine.
func TestAWipedValidatorBehindStockSentriesHelpsToEndAStall(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "K8", "the stall goes on") {
		return
	}
	t.Run("wiped", wipeBehindAStockSentry)
}

func wipeBehindAStockSentry(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 1, 1, 0)
	witness, wiped, sentry := n.nodes[0], n.nodes[1], n.nodes[4]
	sentry.stock = true
	for _, v := range n.nodes[:4] {
		wiped.apart[v] = true
	}
	start(n.nodes...)
	require.Eventually(t, func() bool { return wiped.lastSigned().Height > 3 }, deadline, poll)
	stop(n.nodes[3], wiped)
	wiped.wipe()
	start(wiped)
	target := witness.height() + 3
	require.Eventually(t, func() bool { return witness.height() >= target }, stallLimit, poll, "the stall goes on: %v", doubts{n})
}
