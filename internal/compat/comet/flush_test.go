package comet

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testswitch"
)

type listener struct {
	p2p.BaseReactor
	heard chan struct{}
}

func (*listener) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: 1, Priority: 1, MessageType: &gogotypes.BytesValue{}}}
}

func (l *listener) Receive(p2p.Envelope) { l.heard <- struct{}{} }

func TestAConnectionStillFlushesWhenItsTimerIsRung(t *testing.T) {
	settings, heard := config.DefaultP2PConfig(), make(chan struct{}, 1)
	settings.FlushThrottleTimeout, settings.AllowDuplicateIP = time.Hour, true
	switches := p2p.MakeConnectedSwitches(settings, 2, func(_ int, sw *p2p.Switch) *p2p.Switch {
		l := &listener{heard: heard}
		l.BaseReactor = *p2p.NewBaseReactor("listener", l)
		sw.AddReactor("listener", l)
		return sw
	}, testswitch.Connect)
	for _, sw := range switches {
		t.Cleanup(func() { _ = sw.Stop() })
	}
	peer := Peers(switches[0])[0]
	for range 100 {
		require.True(t, peer.Send(p2p.Envelope{ChannelID: 1, Message: &gogotypes.BytesValue{Value: []byte("receipt")}}))
		require.True(t, Flush(peer, time.Minute))
		select {
		case <-heard:
		case <-time.After(30 * time.Second): // and so before any ping
			t.Fatal("the message is still in the buffer")
		}
	}
}
