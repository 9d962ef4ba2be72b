package node_test

import (
	"testing"
	"time"

	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	"github.com/stretchr/testify/require"
)

func TestAJoinerRefusesToNameTheLatestBlockUntilItHasOne(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(snapshotEvery + 3)
	joiner.trust(validator)
	start(joiner)
	joiner.await("listen", func() bool { return joiner.status().Stage != "" })
	client := must(jsonrpc.New("http://" + joiner.rpc))
	for deadline := time.Now().Add(patience); ; {
		require.True(t, time.Now().Before(deadline), "it never came to have a block")
		failures := map[string]error{}
		for _, route := range []string{"header", "commit", "block_results", "blockchain", "validators", "consensus_params"} {
			_, failures[route] = client.Call(t.Context(), route, map[string]any{}, new(struct{}))
		}
		// This comes last, so if it finds no block, the others were asked before there was one.
		latest, err := joiner.Block(t.Context(), nil)
		if err == nil {
			require.NotNil(t, latest.Block, "it answers with null")
			return
		}
		failures["block"] = err
		for route, err := range failures {
			require.ErrorContains(t, err, "catching up", route)
		}
	}
}
