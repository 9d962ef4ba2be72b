package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/cosmos-sdk/server"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/node/internal/dial"
)

func TestANodeThatHasFollowedTheChainStartsThoughNobodyAnswers(t *testing.T) {
	const nobody = "http://127.0.0.1:1"
	flags := joinFlags{rpc: []string{nobody}, provider: nobody, providerClient: "07-tendermint-0", wait: time.Nanosecond}
	for _, age := range []time.Duration{0, 365 * 24 * time.Hour} {
		home := server.NewDefaultContext()
		config := home.Config.SetRoot(t.TempDir())
		config.P2P.Seeds = "a seed"
		require.NoError(t, os.Mkdir(config.RootDir+"/config", 0o700))
		require.NoError(t, os.WriteFile(config.RootDir+"/config/config.toml", nil, 0o600))
		require.NoError(t, genutiltypes.NewAppGenesisWithVersion("chain", []byte("{}")).SaveAs(config.GenesisFile()))
		require.NoError(t, flags.apply(config))
		require.ErrorContains(t, flags.prepareHome(t.Context(), home), "gave up", "an empty folder has nothing to trust")

		file := anchor.File{Config: config, ChainID: "chain"}
		require.NoError(t, file.Save(7, bytes.Repeat([]byte{1}, 32)))
		require.NoError(t, os.Chtimes(file.Path(), time.Time{}, time.Now().Add(-age)))
		require.NoError(t, flags.prepareHome(t.Context(), home), "an anchor %s old", age)
		require.EqualValues(t, 7, config.StateSync.TrustHeight)
	}
}

// join's help says that the chain's RPC servers need not be honest. A listed peer is believed in things that nothing proves.
func TestAnRPCServerCannotChooseWhomANodeLists(t *testing.T) {
	chosen := p2p.ID(strings.Repeat("ab", p2p.IDByteLength))
	rpc := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpctypes.RPCRequest
		_ = json.NewDecoder(r.Body).Decode(&call)
		status := &coretypes.ResultStatus{NodeInfo: p2p.DefaultNodeInfo{DefaultNodeID: chosen, ListenAddr: "127.9.9.9:26656"}} // not even its own machine
		_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, status))
	}))
	defer rpc.Close()
	home := server.NewDefaultContext()
	config := home.Config.SetRoot(t.TempDir())
	require.NoError(t, os.Mkdir(config.RootDir+"/config", 0o700))
	require.NoError(t, os.WriteFile(config.RootDir+"/config/config.toml", nil, 0o600))
	require.NoError(t, genutiltypes.NewAppGenesisWithVersion("chain", []byte("{}")).SaveAs(config.GenesisFile()))
	require.NoError(t, anchor.File{Config: config, ChainID: "chain"}.Save(7, bytes.Repeat([]byte{1}, 32)))

	flags := joinFlags{rpc: []string{rpc.URL}, trustHeight: 7, trustHash: strings.Repeat("01", 32), wait: time.Nanosecond}
	require.NoError(t, flags.apply(config))
	if flags.prepareHome(t.Context(), home) == nil { // it may insist on --peers
		require.False(t, dial.Listed(config.P2P)(chosen), "config.toml now has persistent_peers = %q", config.P2P.PersistentPeers)
	}
}
