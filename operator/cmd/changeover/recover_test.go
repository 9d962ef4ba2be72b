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

	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/textfile/textfiletest"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/lostset/lostsettest"
)

var testsBegan = time.Now()

func nodeAt(t *testing.T, chain string, height int64, age time.Duration) string {
	return lostsettest.Node{Chain: chain, Height: height, Time: testsBegan.Add(-age)}.Serve(t)
}

// refusedBy requires the command to write no file, and to say why.
func refusedBy(t *testing.T) func(said, export string, flags ...string) {
	return func(said, export string, flags ...string) {
		t.Helper()
		exit, file, complaints := runTool(t, slices.Concat([]string{"recover", fileWith(t, export), "--daemon", "false", "--keep", "a",
			"--chain-id", "next-9", "--genesis-time", time.Now().Format(time.RFC3339)}, flags)...)
		require.Equal(t, cmdline.ExitBadInput, exit, complaints)
		require.Empty(t, file)
		require.Contains(t, complaints, said)
	}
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
	refused := refusedBy(t)
	stalled, gone := "--node="+nodeAt(t, id, height, time.Hour), httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()

	refused("could double-sign", export, stalled, "--chain-id", id)
	refused("IBC's heights would go back", export, stalled, "--chain-id", "unnumbered")
	refused("must not go back", export, stalled, "--genesis-time", testsBegan.Add(-time.Hour).Format(time.RFC3339))
	refused("is no time", export, stalled, "--genesis-time", "noon")
	refused("in one way", export, stalled, "--list", "roster.txt")
	refused("has not stalled", export, stalled, "--node", lostsettest.Node{Chain: id, Height: height + 9, Time: time.Now().Add(time.Hour)}.Serve(t))
	refused("committed transactions would be lost", export, stalled, "--node", nodeAt(t, id, height+1, time.Hour))
	refused("no node that was named has block", export, "--node", nodeAt(t, id, height-1, time.Hour))
	refused("is a node of other-1", export, stalled, "--node", nodeAt(t, "other-1", height, time.Hour))
	refused("may have a later block", export, stalled, "--node", gone.URL)
	refused("without --for-zero-height", strings.Replace(export, fmt.Sprint(": ", height+1), ": 0", 1), stalled)
	refused("no state of x/changeover", strings.Replace(export, "changeover", "bank", 1), stalled)
	refused("unpack it", "\x1f\x8b\x08"+export, stalled)
	refused("so that no log is mixed in", "INF exporting\n"+export, stalled)
	refused("may have a later block", export, stalled, "--node", nodeAt(t, id, 0, time.Hour))
	refused("differ on block", export, stalled, "--node", nodeAt(t, id, height, 2*time.Hour))
	slow := lostsettest.Node{Chain: id, Height: height, Time: testsBegan.Add(-2 * time.Hour), Signed: testsBegan.Add(-time.Hour)}
	refused("must not go back", export, "--node", slow.Serve(t), "--genesis-time", slow.Signed.Format(time.RFC3339))
	refused("cannot start on the export", export, stalled, "--skip-link", p.B.ID())
	for _, saved := range textfiletest.Ways(export) {
		refused("tokens could be spent twice", saved, stalled, "--link", "http://"+p.B.RPC)
	}
}

func TestARecoveryIsRefusedUnlessEveryLinkIsCheckedOrSkipped(t *testing.T) {
	p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
	client, err := p.B.Client(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	// export has a client of each state, and each names that counterparty for IBC v2. A daemon leaves namesakes out of counterparty_infos.
	export := func(height int64, theirs string, states ...string) string {
		info, err := (&clientv2.CounterpartyInfo{ClientId: theirs}).Marshal()
		require.NoError(t, err)
		var clients, metadata []any
		for i, state := range states {
			id := fmt.Sprint("07-tendermint-", i)
			clients = append(clients, map[string]any{"client_id": id, "client_state": json.RawMessage(state)})
			metadata = append(metadata, map[string]any{"client_id": id, "client_metadata": []map[string][]byte{{"key": clientv2.CounterpartyKey(), "value": info}}})
		}
		section, err := json.Marshal(map[string]any{"clients": clients, "clients_metadata": metadata})
		require.NoError(t, err)
		return fmt.Sprintf(`{"chain_id": %q, "initial_height": %d, "consensus": {"validators": [], "params": {}}, "app_state": {"changeover": {}, "ibc": {"client_genesis": %s}}}`,
			p.A.ID(), height+1, section)
	}
	const passed = "cannot start on the export" // which comes next
	refused, last, linked := refusedBy(t), client.Height(), "--link=http://"+p.B.RPC
	ofB, name := fmt.Sprintf(`{"chain_id": %q}`, p.B.ID()), p.B.ID()+"/"+client.ID
	stalled, behind := "--node="+nodeAt(t, p.A.ID(), last, time.Hour), "--node="+nodeAt(t, p.A.ID(), last-1, time.Hour)

	refused(passed, export(last, client.ID, ofB), stalled, linked)
	refused("tokens could be spent twice", export(last-1, client.ID, ofB), behind, linked)
	refused("tokens could be spent twice", export(last-1, ""), behind, linked) // the link was made in the blocks that it lacks
	refused(passed, export(last-1, ""), behind, linked, "--skip-link", name)

	refused(name+": no node of its chain was named", export(last, client.ID, ofB), stalled)
	refused(passed, export(last, client.ID, ofB), stalled, "--skip-link", name)
	refused("has no such client", export(last, "07-tendermint-9", ofB), stalled, linked)
	refused("is from 1h", export(last, client.ID, ofB), stalled, "--link", nodeAt(t, p.B.ID(), 5, time.Hour))
	strange := export(last, client.ID, ofB, `{}`, `{"chain_id": "$(a), b"}`)
	strangers := "07-tendermint-1/" + client.ID + ",%24%28a%29%2C+b/" + client.ID
	refused("--skip-link "+strangers, strange, stalled, linked)
	refused(passed, strange, stalled, linked, "--skip-link", strangers)
}
