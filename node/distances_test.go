package node_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/cometbft/cometbft/version"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/mux"
)

var pings = mux.Protocol[*catchup.Ping]{ID: mux.Pings, Lane: mux.Urgent}

func pingIn(e p2p.Envelope) (ping catchup.Ping, is bool) {
	framed, _ := e.Message.(*gogotypes.BytesValue)
	encoded, is := bytes.CutPrefix(framed.GetValue(), []byte{byte(mux.Pings)})
	return ping, is && ping.Unmarshal(encoded) == nil
}

// pinger is a peer that has no blocks. It answers every ping at once, as if it were a third of the power, and asks for distances in turn.
type pinger struct {
	p2p.BaseReactor
	key  *p2p.NodeKey
	ours bool

	mu      sync.Mutex
	heard   []byte
	answers int
}

func newPinger(ours bool) *pinger {
	p := &pinger{key: &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, ours: ours}
	p.BaseReactor = *p2p.NewBaseReactor("Pinger", p)
	return p
}

func (p *pinger) GetChannels() []*p2p.ChannelDescriptor {
	channels := new(comet.BlockSyncReactor).GetChannels()
	if p.ours {
		channels = append(channels, mux.New().GetChannels()...)
	}
	return channels
}

func (p *pinger) Receive(e p2p.Envelope) {
	reply := func(message proto.Message) {
		e.Src.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: message})
	}
	ping, isPing := pingIn(e)
	answered := ping.Answer
	switch message := e.Message.(type) {
	case *blocksyncproto.StatusRequest:
		reply(&blocksyncproto.StatusResponse{})
		reply(&blocksyncproto.BlockRequest{Height: 3 << 61}) // as version 0.1.0 pings
		pings.TrySend(e.Src, &catchup.Ping{Configured: true})
	case *blocksyncproto.BlockRequest:
		reply(&blocksyncproto.NoBlockResponse{Height: message.Height})
	case *blocksyncproto.BlockResponse:
		answered = true
	}
	if isPing && !ping.Answer {
		pings.TrySend(e.Src, &catchup.Ping{Asked: ping.Asked, Answer: true, Configured: true, Table: []byte{7: 1, 9: 0}})
	}
	encoded, _ := proto.Marshal(e.Message)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heard = append(p.heard, encoded...); answered {
		p.answers++
	}
}

func (p *pinger) hasHeard(text []byte) (heard bool, answers int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return bytes.Contains(p.heard, text), p.answers
}

// meet keeps a pinger connected to the node.
func (p *process) meet(chainID string, visitor *pinger) {
	target, err := p2p.NewNetAddressString(p2p.IDAddressString(p.id, p.config.P2P.ListenAddress))
	require.NoError(p.t, err)
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0), DefaultNodeID: visitor.key.ID(),
		ListenAddr: "127.0.0.1:1", Network: chainID, Version: version.TMCoreSemVer, Moniker: "pinger",
	}
	for _, channel := range visitor.GetChannels() {
		info.Channels = append(info.Channels, channel.ID)
	}
	config := cmtconfig.DefaultP2PConfig()
	network := p2p.NewSwitch(config, p2p.NewMultiplexTransport(info, *visitor.key, p2p.MConnConfig(config)))
	network.AddReactor("PINGER", visitor)
	network.SetNodeInfo(info)
	network.SetNodeKey(visitor.key)
	require.NoError(p.t, network.Start())
	go func() {
		defer network.Stop() //nolint:errcheck // it was started
		for wait.Sleep(p.t.Context(), 100*time.Millisecond) {
			_ = network.DialPeerWithAddress(target)
		}
	}()
}

func TestOnlyAConfiguredPeerLearnsThatANodeIsAValidators(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	validator, friend, stranger := nodes[0], newPinger(true), newPinger(true)
	validator.config.P2P.UnconditionalPeerIDs = string(friend.key.ID())
	start(nodes...)
	validator.awaitReady(2)
	validator.meet(validator.chainID(), friend)
	validator.meet(validator.chainID(), stranger)
	for _, p := range nodes {
		address := privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").GetAddress()[:8]
		validator.await("answer both", func() bool {
			told, _ := friend.hasHeard(address)
			leaked, answers := stranger.hasHeard(address)
			require.False(t, leaked)
			return told && answers >= 3
		})
	}
}
