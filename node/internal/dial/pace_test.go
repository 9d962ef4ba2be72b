package dial

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

func TestAPeerThatHangsUpIsDialledAtAPaceUntilItStops(t *testing.T) {
	var handshakes atomic.Int64
	var welcoming atomic.Bool
	hangUp := p2p.SwitchPeerFilters(func(p2p.IPeerSet, p2p.Peer) error {
		if handshakes.Add(1); welcoming.Load() {
			return nil
		}
		return errors.New("a duplicate")
	})
	bare := func(_ int, sw *p2p.Switch) *p2p.Switch { return sw }
	ours, theirs := p2p.MakeSwitch(cmtconfig.TestP2PConfig(), 0, bare), p2p.MakeSwitch(cmtconfig.TestP2PConfig(), 1, bare, hangUp)
	address := theirs.NetAddress().String()
	require.NoError(t, ours.AddPersistentPeers([]string{address}))
	Pace(ours)
	for _, sw := range []*p2p.Switch{ours, theirs} {
		sw.SetLogger(log.NewNopLogger())
		require.NoError(t, sw.Start())
		t.Cleanup(func() { _ = sw.Stop() })
	}

	began := time.Now()
	go Keep(t.Context(), ours, address)
	require.Eventually(t, func() bool { return handshakes.Load() > quickDials }, 30*time.Second, 10*time.Millisecond)
	time.Sleep(4 * interval)
	made := handshakes.Load()
	// In each interval Keep may dial once, and CometBFT once more for each connection that was allowed.
	require.LessOrEqual(t, made, quickDials+2*int64(2+time.Since(began)/interval))

	welcoming.Store(true)
	require.Eventually(t, func() bool { return theirs.Peers().Has(ours.NodeInfo().ID()) }, 30*time.Second, 10*time.Millisecond)
}
