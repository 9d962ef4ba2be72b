//go:build slow

package node_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/catchup"
)

func TestANodeFarBehindSkipsByChangesetsOnlyIfAListedPeerHasItsExtensions(t *testing.T) {
	nodes := newContractNetwork(t, 2, node.StockStore)
	validator, server, laggard := nodes[0], nodes[1], nodes[2]
	server.useStore(node.ChunkedStore)
	laggard.useStore(node.ChunkedStore)
	both := laggard.config.P2P.PersistentPeers
	laggard.keepBlocks, laggard.config.P2P.PersistentPeers = 1, fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	server.trust(validator)
	laggard.trust(validator)
	start(server, laggard)
	laggard.awaitReady(validator.status().Height)
	laggard.kill()

	for range 6 {
		server.awaitReady(validator.status().Height + catchup.VastGap/5)
	}
	validator.upload(3)
	require.NoError(t, os.WriteFile(laggard.path(slowFile), nil, 0o600))
	start(laggard)
	laggard.awaitLog("will go on executing blocks")
	require.Empty(t, laggard.logLines("fetching the changes"))

	laggard.kill()
	laggard.config.P2P.PersistentPeers = both
	start(laggard)
	laggard.awaitLog("Fetched the snapshot extensions")
	require.FileExists(t, laggard.contractFile(3))
	require.NoError(t, os.Remove(laggard.path(slowFile)))
	laggard.requireContractsWork(validator, 4)
}
