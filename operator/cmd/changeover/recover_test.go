package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/textfile/textfiletest"
	"example.org/changeover/internal/tool/cmdline"
)

// nodeAt answers only /status and /header. As one of ours may in a stall, it names the block before its last in the first.
func nodeAt(t *testing.T, chain string, height int64, age time.Duration) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&call)
		fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"node_info": {"network": %q}, "sync_info": {"latest_block_height": "%d", "latest_block_time": %q},
			"header": {"version": {"block": "11"}, "validators_hash": "%064[5]d", "proposer_address": "%040[5]d", "chain_id": %[2]q, "height": "%[5]d", "time": %[4]q}}}`,
			call.ID, chain, height-1, time.Now().Add(-age).UTC().Format(time.RFC3339), height)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// None of these gets as far as needing a real daemon.
func TestARecoveryThatCouldLoseABlockOrForkIsRefused(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	client, err := p.B.Client(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	id, height := p.A.ID(), client.Height()-1
	export := fmt.Sprintf(`{"chain_id": %q, "initial_height": %d, "consensus": {"validators": [], "params": {}}, "app_state": {"changeover": {}, "ibc": {
		"client_genesis": {"clients": [{"client_id": "07-tendermint-5", "client_state": {"chain_id": %q}}]},
		"connection_genesis": {"connections": [{"client_id": "07-tendermint-5", "state": "STATE_OPEN", "counterparty": {"client_id": %q}}]}}}}`,
		id, height+1, p.B.ID(), client.ID)
	refused := func(said, export string, flags ...string) {
		t.Helper()
		exit, file, complaints := runTool(t, slices.Concat([]string{"recover", fileWith(t, export), "--daemon", "false", "--keep", "a",
			"--chain-id", "next-9", "--genesis-time", time.Now().Format(time.RFC3339)}, flags)...)
		require.Equal(t, cmdline.ExitBadInput, exit, complaints)
		require.Empty(t, file)
		require.Contains(t, complaints, said)
	}
	stalled, gone := "--node="+nodeAt(t, id, height, time.Hour), httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()

	refused("could double-sign", export, stalled, "--chain-id", id)
	refused("IBC's heights would go back", export, stalled, "--chain-id", "unnumbered")
	refused("must not go back", export, stalled, "--genesis-time", time.Now().Add(-time.Hour).Format(time.RFC3339))
	refused("is no time", export, stalled, "--genesis-time", "noon")
	refused("in one way", export, stalled, "--list", "roster.txt")
	refused("has not stalled", export, stalled, "--node", nodeAt(t, id, height+9, 0))
	refused("committed transactions would be lost", export, stalled, "--node", nodeAt(t, id, height+1, time.Hour))
	refused("no node that was named has block", export, "--node", nodeAt(t, id, height-1, time.Hour))
	refused("is a node of other-1", export, stalled, "--node", nodeAt(t, "other-1", height, time.Hour))
	refused("may have a later block", export, stalled, "--node", gone.URL)
	refused("without --for-zero-height", strings.Replace(export, fmt.Sprint(": ", height+1), ": 0", 1), stalled)
	refused("no state of x/changeover", strings.Replace(export, "changeover", "bank", 1), stalled)
	refused("so that no log is mixed in", "INF exporting\n"+export, stalled)
	refused("cannot start on the export", export, stalled)
	for _, saved := range textfiletest.Ways(export) {
		refused("tokens could be spent twice", saved, stalled, "--link", "http://"+p.B.RPC)
	}
}
