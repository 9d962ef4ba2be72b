package unverified

import (
	"os"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

func TestNoFlippedBitMakesAFetchedGenesisFileTheOperators(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	cmtconfig.EnsureRoot(config.RootDir)
	require.NoError(t, SaveGenesis(config, []byte("{}")))
	text, err := os.ReadFile(Path(config))
	require.NoError(t, err)
	for at := range text {
		text[at] ^= 1
		require.NoError(t, os.WriteFile(Path(config), text, 0o600))
		text[at] ^= 1
		record, err := Read(config)
		require.NoError(t, err)
		fetched, err := record.HasGenesis(config)
		require.NoError(t, err)
		require.True(t, fetched, "byte %d", at)
	}
}
