package mux_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/testswitch"
	"example.org/changeover/node/internal/mux"
)

type text = gogotypes.StringValue

func protocol(id mux.ID, lane mux.Lane) mux.Protocol[*text] {
	return mux.Protocol[*text]{ID: id, Lane: lane, MaxBytes: 100, New: func() *text { return &text{} }}
}

var first, second, unknown = protocol(1, mux.Urgent), protocol(2, mux.Urgent), protocol(3, mux.Urgent)

// connect returns a connection to a node that handles first and second, and what that hears.
func connect(t *testing.T) (to p2p.Peer, receiver *p2p.Switch, heard chan string) {
	heard = make(chan string, 10)
	hear := func(name string) func(p2p.Peer, *text) error {
		return func(_ p2p.Peer, message *text) error {
			if message.Value == "forged" {
				return errors.New("forged")
			}
			heard <- name + ": " + message.Value
			return nil
		}
	}
	switches := p2p.MakeConnectedSwitches(cmtconfig.TestP2PConfig(), 2, func(_ int, sw *p2p.Switch) *p2p.Switch {
		sw.AddReactor(mux.ReactorName, mux.New(first.Handler(hear("first")), second.Handler(hear("second"))))
		return sw
	}, testswitch.Connect)
	t.Cleanup(func() { _, _ = switches[0].Stop(), switches[1].Stop() })
	return comet.Peers(switches[0])[0], switches[1], heard
}

func TestEachProtocolGetsItsOwnMessagesAndAnUnknownOneIsIgnored(t *testing.T) {
	peer, _, heard := connect(t)
	require.True(t, mux.Speaks(peer))
	require.True(t, unknown.Send(peer, &text{Value: "a"}))
	require.True(t, second.Send(peer, &text{Value: "b"}))
	require.True(t, first.Send(peer, &text{}))
	require.Equal(t, "second: b", <-heard)
	require.Equal(t, "first: ", <-heard)
}

func TestAPeerThatBreaksAProtocolIsDropped(t *testing.T) {
	raw := func(value ...byte) p2p.Envelope {
		return p2p.Envelope{ChannelID: byte(mux.Urgent), Message: &gogotypes.BytesValue{Value: value}}
	}
	for name, envelope := range map[string]p2p.Envelope{
		"too large":      first.Envelope(&text{Value: strings.Repeat("x", 100)}),
		"the wrong lane": protocol(1, mux.Bulk).Envelope(&text{}),
		"refused":        first.Envelope(&text{Value: "forged"}),
		"malformed":      raw(1, 0xff),
	} {
		t.Run(name, func(t *testing.T) {
			peer, receiver, heard := connect(t)
			require.True(t, peer.Send(envelope))
			require.Eventually(t, func() bool { return len(comet.Peers(receiver)) == 0 }, time.Minute, time.Millisecond)
			require.Empty(t, heard)
		})
	}
}
