package comet

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testswitch"
)

type batcher struct {
	listener
	batched  chan bool
	messages chan []byte
}

func (b *batcher) InitPeer(peer p2p.Peer) p2p.Peer {
	b.batched <- !peer.IsRunning() && BatchFrames(peer)
	return peer
}

func (b *batcher) Receive(e p2p.Envelope) { b.messages <- e.Message.(*gogotypes.BytesValue).Value }

func TestAConnectionWhoseFramesAreBatchedKeepsNoneBack(t *testing.T) {
	settings, batched, messages := config.DefaultP2PConfig(), make(chan bool, 2), make(chan []byte, 1)
	settings.AllowDuplicateIP = true
	switches := p2p.MakeConnectedSwitches(settings, 2, func(_ int, sw *p2p.Switch) *p2p.Switch {
		b := &batcher{batched: batched, messages: messages}
		b.BaseReactor = *p2p.NewBaseReactor("batcher", b)
		sw.AddReactor("batcher", b)
		return sw
	}, testswitch.Connect)
	for _, sw := range switches {
		t.Cleanup(func() { _ = sw.Stop() })
		require.True(t, <-batched)
	}
	for _, size := range []int{1, 1024, 64 << 10, 300_000, 1} {
		sent := make([]byte, size)
		_, _ = rand.Read(sent)
		require.True(t, Peers(switches[0])[0].Send(p2p.Envelope{ChannelID: 1, Message: &gogotypes.BytesValue{Value: sent}}))
		select {
		case heard := <-messages:
			require.Equal(t, sent, heard)
		case <-time.After(30 * time.Second): // and so before any ping
			t.Fatal("the message is still in a buffer")
		}
	}
}
