//go:build slow

package wasmd

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

const restartedID, peerID = "wasm-2", "peer-1"

// The steps are those of docs/guides/lost-set.md. The counterparty is wasmd as it was released, and the relayer is Hermes.
func TestWasmdOnSDK50RestartsWithoutALostValidatorAndSettlesItsPackets(t *testing.T) {
	t.Parallel()
	s, peer := &story{}, &story{chain: peerID}
	s.found(t, adopted50)
	peer.found(t, released50)
	survivor, lost := s.old[0], s.old[1]
	rpc := s.addServer(t)
	peer.addServer(t)
	relayer := newHermes(t, s, peer)
	relayer.must("create", "client", "--host-chain", chainID, "--reference-chain", peerID)
	relayer.must("create", "client", "--host-chain", peerID, "--reference-chain", chainID, "--trusting-period", "90s")
	relayer.must("create", "connection", "--a-chain", chainID, "--a-client", "07-tendermint-0", "--b-client", "07-tendermint-0")
	relayer.must("create", "channel", "--a-chain", chainID, "--a-connection", "connection-0", "--a-port", "transfer", "--b-port", "transfer")

	t.Log("it stalls with packets in flight, an upgrade scheduled, and state that the SDK refuses to start on")
	onChannel := []string{"--src-port", "transfer", "--src-channel", "channel-0"}
	send := func(from, to, amount, seconds string) {
		relayer.must(append([]string{"tx", "ft-transfer", "--src-chain", from, "--dst-chain", to, "--denom", "stake", "--amount", amount, "--timeout-seconds", seconds}, onChannel...)...)
	}
	send(peerID, chainID, "7", "3600")
	relayer.must(append([]string{"tx", "packet-recv", "--src-chain", peerID, "--dst-chain", chainID}, onChannel...)...)
	send(peerID, chainID, "8", "3600")
	send(chainID, peerID, "5", "3600")
	send(chainID, peerID, "6", "30")
	s.pass(t, "/cosmos.upgrade.v1beta1.MsgSoftwareUpgrade", `"plan": {"name": "later", "height": "1000000", "info": "notes"}`)
	s.send(t, "bank", "send", "operator", s.gov, "1stake")
	expiry := time.Now().Add(time.Minute)
	s.send(t, "feegrant", "grant", "operator", relayer.address, "--expiration", expiry.UTC().Format(time.RFC3339))
	lost.stop()

	t.Log("the survivor restarts it")
	rpc.await("stall", func() bool {
		last, err := rpc.Header(t.Context(), nil)
		return err == nil && time.Since(last.Header.Time) > 35*time.Second && time.Now().After(expiry)
	})
	survivor.stop()
	survivor.run("export", "--output-document", survivor.path("export.json"))
	member := survivor.run("comet", "show-address")
	chains := []string{"--node", rpc.config.RPC.ListenAddress, "--link", peer.entry.config.RPC.ListenAddress}
	genesis, said := tool(t, slices.Concat([]string{
		"recover", survivor.path("export.json"), "--daemon", adopted50, "--chain-id", restartedID, "--genesis-time", time.Now().UTC().Format(time.RFC3339), "--keep", member,
	}, chains)...)
	require.Contains(t, said, "in flight again, for relayers: 3.")
	require.Contains(t, said, "1stake that was sent to its account")
	require.NotContains(t, said, "WARNING")
	rpc.stop()
	s.chain, s.old = restartedID, []*node{survivor, rpc}
	for _, n := range s.old {
		n.run("comet", "unsafe-reset-all")
		require.NoError(t, os.WriteFile(n.config.GenesisFile(), []byte(genesis), 0o600))
		n.edit("client.toml", chainID, restartedID)
		n.start(s.old, "start")
	}
	var scheduled upgradetypes.QueryCurrentPlanResponse
	rpc.awaitConsensus()
	require.True(t, rpc.ask("/cosmos.upgrade.v1beta1.Query/CurrentPlan", &upgradetypes.QueryCurrentPlanRequest{}, &scheduled))
	require.Equal(t, []any{"later", int64(1000000), "notes"}, []any{scheduled.Plan.Name, scheduled.Plan.Height, scheduled.Plan.Info})
	status, _ := tool(t, append([]string{"status"}, chains...)...)
	require.Contains(t, status, "follows wasm-1, so it awaits recovery")
	draft, _ := tool(t, append([]string{"propose", "plan", "--power", member + "=7"}, chains...)...)
	require.Contains(t, draft, "to 7")

	t.Log("the counterparty recovers its client, and Hermes clears all that was in flight")
	relayer.configure(s, peer)
	substitute := regexp.MustCompile(`(?s)SUCCESS.*?(07-tendermint-\d+)`).FindStringSubmatch(relayer.must("create", "client", "--host-chain", peerID, "--reference-chain", restartedID))
	peer.entry.await("see the client expire", func() bool {
		var client clienttypes.QueryClientStatusResponse
		return peer.entry.ask("/ibc.core.client.v1.Query/ClientStatus", &clienttypes.QueryClientStatusRequest{ClientId: "07-tendermint-0"}, &client) && client.Status == "Expired"
	})
	peer.passAs(t, "signer", "/ibc.core.client.v1.MsgRecoverClient", fmt.Sprintf(`"subject_client_id": "07-tendermint-0", "substitute_client_id": %q`, substitute[1]))
	rpc.await("have no packet in flight", func() bool {
		_, _ = relayer.run("clear", "packets", "--chain", restartedID, "--port", "transfer", "--channel", "channel-0") // a packet takes one pass, and its acknowledgement another
		return rpc.isCleared() && peer.entry.isCleared()
	})
	for n, amount := range map[*node]string{rpc: "5stake", peer.entry: "15stake"} {
		var escrow transfertypes.QueryTotalEscrowForDenomResponse
		require.True(t, n.ask("/ibc.applications.transfer.v1.Query/TotalEscrowForDenom", &transfertypes.QueryTotalEscrowForDenomRequest{Denom: "stake"}, &escrow))
		require.Equal(t, amount, escrow.Amount.String())
	}
	require.Regexp(t, `\s15 ibc/`, relayer.must("keys", "balance", "--chain", restartedID, "--all"))
	require.Regexp(t, `\s5 ibc/`, relayer.must("keys", "balance", "--chain", peerID, "--all"))
}

// addServer starts a node that has no stake and serves gRPC, and sends transactions to it from then on.
func (s *story) addServer(t *testing.T) *node {
	n := newNode(t, "rpc", s.user.daemon)
	genesis, err := os.ReadFile(s.user.config.GenesisFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(n.config.GenesisFile(), genesis, 0o600))
	n.rest, n.grpc = testport.Reserve(t), testport.Reserve(t)
	n.start(s.old, "start")
	n.awaitConsensus()
	s.entry = n
	return n
}

// awaitConsensus is for Hermes, which needs the next block's validators. A node in block sync does not serve them.
func (n *node) awaitConsensus() {
	n.await("catch up", func() bool {
		status, err := n.Status(n.t.Context())
		return err == nil && !status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight > status.SyncInfo.EarliestBlockHeight+1
	})
}

func (n *node) isCleared() bool {
	var left channeltypes.QueryPacketCommitmentsResponse
	return n.ask("/ibc.core.channel.v1.Query/PacketCommitments", &channeltypes.QueryPacketCommitmentsRequest{PortId: "transfer", ChannelId: "channel-0"}, &left) && len(left.Commitments) == 0
}

// tool requires the command to print something. One that drafts fails too, if its checks find a problem.
func tool(t *testing.T, args ...string) (stdout, stderr string) {
	var said bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(binDir, "changeover"), args...)
	cmd.Stderr = &said
	out, err := cmd.Output()
	require.NotEmpty(t, out, "%v: %s", err, &said)
	t.Log(said.String())
	return string(out), said.String()
}

// hermes has one key, with coins on each chain.
type hermes struct {
	t                  *testing.T
	home, key, address string
}

func newHermes(t *testing.T, chains ...*story) *hermes {
	keyring := chains[0].user
	h := &hermes{t: t, home: t.TempDir(), key: writeFile(t, "%s", keyring.run(append([]string{"keys", "add", "relayer", "--output", "json"}, asOperator...)...))}
	h.address = keyring.run(append([]string{"keys", "show", "relayer", "-a"}, asOperator...)...)
	for _, s := range chains {
		s.send(t, "bank", "send", "operator", h.address, "1000000000stake")
	}
	h.configure(chains...)
	return h
}

func (h *hermes) configure(chains ...*story) {
	var config strings.Builder
	for _, s := range chains {
		rpc := strings.TrimPrefix(s.entry.config.RPC.ListenAddress, "tcp://")
		fmt.Fprintf(&config, `[[chains]]
			id = %q
			type = "CosmosSdk"
			rpc_addr = "http://%s"
			grpc_addr = "http://%s"
			event_source = { mode = "push", url = "ws://%[2]s/websocket", batch_delay = "200ms" }
			account_prefix = "wasm"
			key_name = "relayer"
			store_prefix = "ibc"
			gas_price = { price = 0.001, denom = "stake" }
			gas_multiplier = 1.5
			max_gas = 40_000_000
			rpc_timeout = "60s"
			`, s.id(), rpc, s.entry.grpc)
	}
	require.NoError(h.t, os.WriteFile(filepath.Join(h.home, "config.toml"), []byte(config.String()), 0o600))
	for _, s := range chains {
		h.must("keys", "add", "--overwrite", "--chain", s.id(), "--key-file", h.key)
	}
}

func (h *hermes) run(args ...string) (string, error) {
	cmd := exec.CommandContext(h.t.Context(), filepath.Join(binDir, "..", ".tools", "hermes"), append([]string{"--config", filepath.Join(h.home, "config.toml")}, args...)...)
	cmd.Env = append(os.Environ(), "HOME="+h.home)
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func (h *hermes) must(args ...string) string {
	h.t.Helper()
	said, err := h.run(args...)
	require.NoError(h.t, err, "hermes %s: %s", args, said)
	return said
}
