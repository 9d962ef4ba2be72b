package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
)

func TestOnlyAPlainFullNodeWithNoSettingServesThePublicWithoutALimit(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	validator, public, sentry, configured := nodes[0], nodes[1], nodes[2], nodes[3]
	for _, p := range nodes {
		p.useStore(node.StockStore) // and no other setting
	}
	sentry.config.P2P.PrivatePeerIDs = string(validator.id)
	require.NoError(t, os.WriteFile(configured.path("config", "app.toml"), []byte("[changeover]\nrpc-public-share = 0.1\n"), 0o600))
	start(nodes...)
	public.awaitLog("limited=false")
	height := validator.status().Height
	for _, p := range []*process{validator, sentry, configured} {
		p.awaitReady(height + 3)
		require.Empty(t, p.logLines("rpc-public-share"))
	}
}
