package dial

import (
	"errors"
	"sync/atomic"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

func runningSwitch(t *testing.T, options ...p2p.SwitchOption) *p2p.Switch {
	t.Helper()
	config := cmtconfig.TestP2PConfig()
	config.MaxNumOutboundPeers = 1
	sw := p2p.MakeSwitch(config, 0, func(_ int, sw *p2p.Switch) *p2p.Switch { return sw }, options...)
	sw.SetLogger(log.NewNopLogger())
	require.NoError(t, sw.Start())
	t.Cleanup(func() { _ = sw.Stop() })
	return sw
}

func dialAndDrop(t *testing.T, ours, theirs *p2p.Switch) p2p.Peer {
	t.Helper()
	require.NoError(t, ours.DialPeerWithAddress(theirs.NetAddress()))
	peer := ours.Peers().Get(theirs.NodeInfo().ID())
	ours.StopPeerForError(peer, errors.New("silent"))
	return peer
}

func TestALostPeerIsDialledUntilAConnectionLasts(t *testing.T) {
	var handshakes atomic.Int64
	hangUpTwice := p2p.SwitchPeerFilters(func(p2p.IPeerSet, p2p.Peer) error {
		if n := handshakes.Add(1); n == 2 || n == 3 {
			return errors.New("a duplicate")
		}
		return nil
	})
	ours, theirs := runningSwitch(t), runningSwitch(t, hangUpTwice)
	Again(t.Context(), ours, dialAndDrop(t, ours, theirs))
	require.True(t, theirs.Peers().Has(ours.NodeInfo().ID()))
	require.Greater(t, handshakes.Load(), int64(3))
}

func TestALostPeerWhosePlaceIsTakenIsLetGo(t *testing.T) {
	ours, theirs := runningSwitch(t), runningSwitch(t)
	lost := dialAndDrop(t, ours, theirs)
	require.NoError(t, ours.DialPeerWithAddress(runningSwitch(t).NetAddress()))
	Again(t.Context(), ours, lost)
	require.False(t, ours.Peers().Has(lost.ID()))
}
