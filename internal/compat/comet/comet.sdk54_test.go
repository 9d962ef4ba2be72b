//go:build ignore

package comet_test

import (
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestAMempoolThatWaitsForBlockSyncCanBeOpened(t *testing.T) {
	reactor := mempool.NewReactor(cmtconfig.TestMempoolConfig(), nil, true)
	comet.OpenMempool(reactor)
	require.False(t, reactor.WaitSync())
}

func TestSettingsThatGoAroundTheHooksAreRefused(t *testing.T) {
	config := cmtconfig.DefaultConfig()
	require.NoError(t, comet.CheckConfig(config))
	config.BlockSync.AdaptiveSync = true
	require.ErrorContains(t, comet.CheckConfig(config), "adaptive_sync")
	config.P2P.LibP2PConfig.Enabled = true
	require.ErrorContains(t, comet.CheckConfig(config), "libp2p")
}
