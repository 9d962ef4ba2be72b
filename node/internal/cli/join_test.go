package cli

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/server"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/anchor"
)

func TestANodeThatHasFollowedTheChainStartsThoughNobodyAnswers(t *testing.T) {
	const nobody = "http://127.0.0.1:1"
	flags := joinFlags{rpc: []string{nobody}, provider: nobody, providerClient: "07-tendermint-0", wait: time.Nanosecond}
	for _, age := range []time.Duration{0, 365 * 24 * time.Hour} {
		home := server.NewDefaultContext()
		config := home.Config.SetRoot(t.TempDir())
		config.P2P.Seeds = "a seed"
		require.NoError(t, os.Mkdir(config.RootDir+"/config", 0o700))
		require.NoError(t, genutiltypes.NewAppGenesisWithVersion("chain", []byte("{}")).SaveAs(config.GenesisFile()))
		require.ErrorContains(t, flags.prepareHome(t.Context(), home), "gave up", "an empty folder has nothing to trust")

		file := anchor.File{Config: config, ChainID: "chain"}
		require.NoError(t, file.Save(7, bytes.Repeat([]byte{1}, 32)))
		require.NoError(t, os.Chtimes(file.Path(), time.Time{}, time.Now().Add(-age)))
		require.NoError(t, flags.prepareHome(t.Context(), home), "an anchor %s old", age)
		require.EqualValues(t, 7, config.StateSync.TrustHeight)
	}
}
