package node_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

// Clients of the former chain id need it. Its height now names another block.
func TestTheHandoffHeaderOutlivesARestartAtHeightOne(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	old, successor := nodes[0], nodes[1]
	standard(nodes...)
	planHandoff(t, nodes, old, successor, func(*cmttypes.ConsensusParams) {})
	start(nodes...)
	old.await("be told that it may leave", func() bool { return old.status().MayLeave })
	var copies []string
	successor.await("copy the header", func() bool {
		copies, _ = filepath.Glob(successor.path("config", "handoffs", "*.bin"))
		return len(copies) == 1
	})
	var height int64
	var hash []byte
	_, err := fmt.Sscanf(filepath.Base(copies[0]), "%d-%X.bin", &height, &hash)
	require.NoError(t, err)
	serves := func() bool {
		chain, err := ibcclient.Dial("whichever", successor.rpc)
		if err != nil {
			return false
		}
		handoff, err := chain.Handoff(t.Context(), hash)
		return err == nil && handoff.SignedHeader.Height == height
	}
	successor.await("serve the header", serves)
	old.stop()
	successor.stop()

	said, err := successor.command("export", "--output-document", successor.path("exported.json"))
	require.NoError(t, err, said)
	genesis, err := genutiltypes.AppGenesisFromFile(successor.path("exported.json"))
	require.NoError(t, err)
	genesis.ChainID, genesis.InitialHeight = "restarted-2", 1
	require.NoError(t, genesis.SaveAs(successor.config.GenesisFile()))
	said, err = successor.command("comet", "unsafe-reset-all")
	require.NoError(t, err, said)
	successor.config.P2P.PersistentPeers, successor.config.StateSync.RPCServers = "", nil
	start(successor)
	successor.awaitReady(3)
	require.Eventually(t, serves, 5*time.Second, 50*time.Millisecond, "the handoff header is lost")
	found, err := successor.HeaderByHash(t.Context(), hash) // which an unmodified client can ask
	require.NoError(t, err)
	require.EqualValues(t, hash, found.Header.Hash())
}
