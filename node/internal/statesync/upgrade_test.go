package statesync

import (
	"os"
	"path/filepath"
	"testing"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

func TestAHaltForAnUpgradeThatWasSkippedIsNoBarToAReplay(t *testing.T) {
	serverCtx := server.NewDefaultContext()
	config := serverCtx.Config.SetRoot(t.TempDir())
	h := &home.Home{
		ServerCtx: serverCtx, Genesis: &cmttypes.GenesisDoc{InitialHeight: 1},
		Anchor: anchor.File{Config: config, ChainID: "alder-1"}, Data: datadir.New(config.RootDir, nil),
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(h.Anchor.Path()), 0o700))
	require.NoError(t, h.Anchor.Save(50, make([]byte, 32)))
	require.NoError(t, os.WriteFile(h.Data.Path(upgradetypes.UpgradeInfoFilename), []byte(`{"height":46}`), 0o600))
	require.ErrorContains(t, checkReplayable(h), "upgrade at height 46")

	serverCtx.Viper.Set(server.FlagUnsafeSkipUpgrades, []int{46})
	require.NoError(t, checkReplayable(h))
}
