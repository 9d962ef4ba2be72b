package mux_test

import (
	"bytes"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
)

const greeting, bundle = 13, 14

func urgent(from p2p.Peer, value ...byte) p2p.Envelope {
	return p2p.Envelope{Src: from, ChannelID: byte(mux.Urgent), Message: &gogotypes.BytesValue{Value: value}}
}

func TestWhatIsPostedComesWholeAndInOrderHoweverManyBundlesItFills(t *testing.T) {
	peer, _, heard := connect(t)
	require.Eventually(t, func() bool { return first.HandledBy(peer) }, time.Minute, time.Millisecond)
	require.False(t, unknown.HandledBy(peer))
	const count = 1500
	message := func(i int) string { return strconv.Itoa(i) + string(bytes.Repeat([]byte{'x'}, i%90)) }
	for i := range count {
		require.True(t, mux.Post(peer, first.Envelope(&text{Value: message(i)}), time.Hour))
		require.True(t, mux.Post(peer, unknown.Envelope(&text{Value: string(make([]byte, i/2))}), time.Hour))
	}
	mux.Dispatch(peer)
	for i := range count {
		require.Equal(t, "first: "+message(i), <-heard)
	}
}

// narrow is a peer with room for one message.
type narrow struct {
	*mock.Peer
	queue chan []byte
}

func (narrow) NodeInfo() p2p.NodeInfo { return p2p.DefaultNodeInfo{Channels: mux.Channels} }

func (n narrow) TrySend(e p2p.Envelope) bool {
	select {
	case n.queue <- bytes.Clone(e.Message.(*gogotypes.BytesValue).Value):
		return true
	default:
		return false
	}
}

func TestABundleLeavesWhenItsMostUrgentMessageIsDueOrOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, peer := mux.New(), narrow{mock.NewPeer(nil), make(chan []byte, 1)}
		defer func() { require.NoError(t, peer.Stop()) }()
		m.AddPeer(m.InitPeer(peer))
		require.True(t, mux.Post(peer, urgent(nil, 1), time.Hour))
		require.Equal(t, []byte{1}, <-peer.queue, "a peer that has sent no greeting takes no bundles")

		m.Receive(urgent(peer, greeting, bundle))
		began := time.Now()
		for id, within := range []time.Duration{time.Hour, time.Second, time.Minute} {
			require.True(t, mux.Post(peer, urgent(nil, byte(id)), within))
		}
		require.Equal(t, []byte{bundle, 1, 0, 1, 1, 1, 2}, <-peer.queue)
		require.Equal(t, time.Second, time.Since(began))

		peer.queue <- nil
		require.True(t, mux.Post(peer, urgent(nil, 1), 0))
		time.Sleep(time.Second)
		require.Nil(t, <-peer.queue)
		require.Equal(t, []byte{bundle, 1, 1}, <-peer.queue)
	})
}

func TestAPeerThatSendsABadBundleIsDropped(t *testing.T) {
	for name, within := range map[string][]byte{
		"cut short":     {2, 3},
		"an empty one":  {0},
		"a vast length": {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 3},
		"nested":        {3, bundle, 1, 3},
		"too many":      bytes.Repeat([]byte{1, 3}, 513),
		"malformed":     {2, 1, 0xff},
	} {
		t.Run(name, func(t *testing.T) {
			peer, receiver, _ := connect(t)
			require.True(t, peer.Send(urgent(nil, append([]byte{bundle}, within...)...)))
			require.Eventually(t, func() bool { return len(comet.Peers(receiver)) == 0 }, time.Minute, time.Millisecond)
		})
	}
}
