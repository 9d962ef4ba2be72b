package dial

import (
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testswitch"
)

// twin is a second connection to the same node.
type twin struct {
	*mock.Peer
	id p2p.ID
}

func (t twin) ID() p2p.ID { return t.id }

func TestAConnectionThatItsTwinTookOffTheListIsClosed(t *testing.T) {
	switches := p2p.MakeConnectedSwitches(cmtconfig.TestP2PConfig(), 3, func(_ int, sw *p2p.Switch) *p2p.Switch {
		sw.AddReactor(StraysName, Strays())
		return sw
	}, testswitch.Connect)
	for _, sw := range switches {
		t.Cleanup(func() { _ = sw.Stop() })
	}
	ours, theirs := switches[0], switches[1]
	stray, sound := ours.Peers().Get(theirs.NodeInfo().ID()), ours.Peers().Get(switches[2].NodeInfo().ID())

	ours.StopPeerForError(twin{mock.NewPeer(nil), stray.ID()}, "refused as a duplicate")
	require.False(t, ours.Peers().Has(stray.ID()))
	require.Eventually(t, func() bool { return !theirs.Peers().Has(ours.NodeInfo().ID()) }, 30*time.Second, 10*time.Millisecond)
	require.True(t, sound.IsRunning())
}
