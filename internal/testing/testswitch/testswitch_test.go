package testswitch

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

func TestSwitchesConnectAfterTheHandshakesDeadline(t *testing.T) {
	settings := config.TestP2PConfig()
	settings.HandshakeTimeout = -time.Second
	switches := p2p.MakeConnectedSwitches(settings, 2, func(_ int, sw *p2p.Switch) *p2p.Switch { return sw }, Connect)
	for i, sw := range switches {
		t.Cleanup(func() { _ = sw.Stop() })
		require.True(t, sw.Peers().Has(switches[1-i].NodeInfo().ID()))
	}
}
