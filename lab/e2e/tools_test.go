//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// A chain team's way through a changeover: each file is drafted by the tool and read by the
// chain's own command line, and status and doctor are asked at each step.
func TestTheToolsSeeAChangeoverThrough(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, `
chain = { validators = 2, state = "1MB", block_time = "500ms" }
hub = { validators = 2, power = "equal", churn = "0s" }
links = { chains = 1, ordered = 0 }
couriers = { count = 1 }
[[relayers]]
count = 1`)
	team := chainTeam{t, ctx, n, t.TempDir(), testport.Reserve(t)}
	team.writeCourierConfig("funded.toml", n.Layout.Role(layout.Courier)[0].AccountKey().Key)
	team.writeCourierConfig("penniless.toml", layout.AccountKey(1, "nobody").Key)
	nodeMetrics := team.turnMetricsOn(n.Layout.Process("old1"))
	team.shortenEvidenceWindow()

	require.Equal(t, handoff.Idle, team.status().Phase)
	require.Equal(t, map[string]doctor.Verdict{"evidence": doctor.Warning}, team.doctor(0, "--config", "funded.toml"))
	require.Equal(t, doctor.Problem, team.doctor(1, "--config", "penniless.toml")["funds"])
	team.makeMistakes()

	consumer := team.draft("consumer.json", "consumer")
	team.onHub(n.Layout.Hub.Nodes[0], "create-consumer", consumer)
	team.refused("say with --consumer which is yours, of 0 (owned by cosmos1", "propose", "plan", "--config", "funded.toml")
	for _, offer := range n.Governance.NewSet() {
		key, err := json.Marshal(map[string]any{"@type": "/cosmos.crypto.ed25519.PubKey", "key": offer.Key.Bytes()})
		require.NoError(t, err)
		team.onHub(offer.Validator, "opt-in", "0", string(key))
	}
	plan := team.draft("plan.json", "plan", "--consumer", "0", "--patience", "90s")
	team.run(0, "propose", "check", plan, "--config", "funded.toml")
	team.pass(plan)
	require.Equal(t, handoff.Planned, team.status().Phase)
	require.Contains(t, team.run(1, "propose", "check", plan, "--config", "funded.toml"), "Plan 1 is still pending")
	// The only endpoint is an old validator, which will take its blocks with it.
	require.Equal(t, map[string]doctor.Verdict{"gate": doctor.Warning, "history": doctor.Warning, "launch": doctor.Warning, "opt-ins": doctor.Warning}, team.doctor(0, "--config", "funded.toml"))

	require.NoError(t, n.StartCarriers())
	team.onHub(n.Layout.Hub.Nodes[0], "update-consumer", team.draft("launch.json", "launch", "--consumer", "0"))
	waiting := team.await(func(p *overview.Picture) bool { return p.Phase == handoff.AwaitingReadiness })
	require.Equal(t, []string{"hub0", "hub1"}, names(waiting.New.Those(overview.Missing)))
	require.Equal(t, []string{"old0", "old1"}, names(waiting.Old.Validators))
	require.Contains(t, team.run(0, "status", "--config", "funded.toml"), "Not ready (2)")
	team.requireMetrics(nodeMetrics)
	oldHome, newHome := n.Fleet.Home(n.Layout.Process("old0")), n.Fleet.Home(n.Layout.Process("new0"))
	require.Equal(t, doctor.Warning, team.doctor(0, "--home", oldHome)["leave"])

	team.pass(team.draft("cancel.json", "cancel"))
	require.Equal(t, handoff.Cancelled, team.status().Phase)
	require.NoError(t, n.Governance.ApprovePlan(ctx, 0, "0")) // which starts the new nodes
	after := team.await(func(p *overview.Picture) bool {
		return p.Phase == handoff.Switched && len(p.Links) == 2 && p.Links[0].State == overview.Following && p.Links[1].State == overview.Following
	})
	require.Equal(t, []string{"old0", "old1"}, names(after.Old.Those(overview.Retired)))
	require.Equal(t, []string{"hub0", "hub1"}, names(after.New.Validators))
	require.GreaterOrEqual(t, after.Links[0].Theirs.Height, after.Plan.Handoff)
	require.NotContains(t, team.doctor(0, "--home", newHome), "key")
	team.run(0, "status", "--config", "funded.toml", "--follow", n.Layout.Process("old0").RPC)

	require.NoError(t, os.Mkdir(filepath.Join(team.dir, "listings"), 0o700))
	for name, key := range map[string]ed25519.PrivKey{"old1": n.Layout.Process("old1").ConsensusKey(), "absent": ed25519.GenPrivKey()} {
		entry := listing.Listing{Chain: n.Layout.Chain.ID, Name: name}
		require.NoError(t, entry.Sign(listing.LocalKey{PrivKey: key}, 1, time.Now()))
		text, err := json.Marshal(entry)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(team.dir, "listings", name+".json"), text, 0o600))
	}
	team.pass(team.draft("listed.json", "plan", "--list", "listings"))
	require.Equal(t, "list", team.status().Plan.Source)
	team.pass(team.draft("back.json", "plan", "--to", "staking", "--replace"))
	back := team.await(func(p *overview.Picture) bool { return len(p.Handoffs) == 2 && p.Phase == handoff.Switched })
	require.Equal(t, []string{"hub0", "hub1"}, names(back.Old.Validators))
	require.Equal(t, []string{"old0", "old1"}, names(back.New.Validators))

	n.Fleet.Kill(n.Layout.Process("new0"))
	require.Equal(t, doctor.Problem, team.doctor(1, "--home", newHome)["node"])
}

// makeMistakes covers those that only a live chain can reveal. The rest are in operator/cmd/changeover.
func (c chainTeam) makeMistakes() {
	chain, hub, link := c.n.Layout.Chain.Gateway, c.n.Layout.Hub.Gateway, c.n.Layout.Links[0].Gateway
	propose := func(args ...string) []string { return append([]string{"propose", "--config", "funded.toml"}, args...) }
	for said, args := range map[string][]string{
		"has no changeover module: name a node of":      {"status", "--node", hub.RPC},
		"this is its RPC port":                          {"status", "--node", chain.GRPC},
		"name a node of the provider":                   {"doctor", "--node", chain.RPC, "--provider", chain.RPC},
		"name a provider that runs Interchain Security": {"propose", "consumer", "--node", chain.RPC, "--provider", link.RPC},
		"give --provider":                               {"propose", "consumer", "--node", chain.RPC},
		"name the home of a node of that chain":         {"doctor", "--node", chain.RPC, "--home", c.n.Fleet.Home(c.n.Layout.Hub.Nodes[0])},
		"start with `changeover propose consumer`":      propose("plan"),
		`has no consumer "9": give the id`:              propose("launch", "--consumer", "9"),
		"connection-9 is not an open connection":        propose("consumer", "--connection", "connection-9"),
		"does not lead to meridian-1":                   propose("consumer", "--connection", c.n.Chains.Links[0].A.ConnectionID),
		"no open transfer channel channel-9: name one":  propose("consumer", "--channel", "channel-9"),
		"cannot be used:\nopen absent":                  propose("plan", "--to", "list", "--list", "absent"),
		"there is nothing to cancel":                    propose("cancel"),
	} {
		c.refused(said, args...)
	}
}

type chainTeam struct {
	t   *testing.T
	ctx context.Context
	n   *rehearsal.Network
	dir string

	courierAddress string
}

// exec returns a binary's standard output, and all its output.
func (c chainTeam) exec(exit int, binary string, args ...string) (stdout, all string) {
	c.t.Helper()
	path, err := filepath.Abs(filepath.Join(binDir, binary))
	require.NoError(c.t, err)
	var out, complaints bytes.Buffer
	cmd := exec.CommandContext(c.ctx, path, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = c.dir, append(os.Environ(), "HOME="+c.dir), &out, &complaints
	code := exitCode(c.t, cmd)
	all = out.String() + complaints.String()
	c.t.Logf("%s %q\n%s", binary, args, all)
	require.Equal(c.t, exit, code)
	return out.String(), all
}

func (c chainTeam) run(exit int, args ...string) string {
	c.t.Helper()
	stdout, _ := c.exec(exit, "changeover", args...)
	return stdout
}

func (c chainTeam) refused(said string, args ...string) {
	c.t.Helper()
	stdout, all := c.exec(2, "changeover", args...)
	require.Empty(c.t, stdout)
	require.Contains(c.t, all, said)
}

func (c chainTeam) draft(file string, args ...string) string {
	c.t.Helper()
	text := c.run(0, append([]string{"propose", "--config", "funded.toml"}, args...)...)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.dir, file), []byte(text), 0o600))
	return file
}

func (c chainTeam) status() (p *overview.Picture) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.run(0, "status", "--json", "--config", "funded.toml")), &p))
	return p
}

// await reads `status --watch` until it shows what is wanted.
func (c chainTeam) await(wanted func(*overview.Picture) bool) *overview.Picture {
	c.t.Helper()
	ctx, stop := context.WithCancel(c.ctx)
	cmd := exec.CommandContext(ctx, filepath.Join(binDir, "changeover"), "status", "--watch", "--json", "--config", filepath.Join(c.dir, "funded.toml"))
	cmd.Stderr = c.t.Output()
	lines, err := cmd.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, cmd.Start())
	defer func() { stop(); _ = cmd.Wait() }()
	for decoder := json.NewDecoder(lines); ; {
		var p overview.Picture
		require.NoError(c.t, decoder.Decode(&p))
		if wanted(&p) {
			return &p
		}
	}
}

// doctor returns the checks that found a problem or gave a warning.
func (c chainTeam) doctor(exit int, args ...string) map[string]doctor.Verdict {
	c.t.Helper()
	var diagnosis doctor.Diagnosis
	require.NoError(c.t, json.Unmarshal([]byte(c.run(exit, append([]string{"doctor", "--json"}, args...)...)), &diagnosis))
	amiss := map[string]doctor.Verdict{}
	for _, check := range diagnosis {
		// On a busy machine, a validator can miss a few blocks.
		if check.Verdict != doctor.Sound && check.Verdict != doctor.Skipped && check.ID != "margin" {
			amiss[check.ID] = check.Verdict
		}
	}
	return amiss
}

// onHub has a validator's operator send a message of the provider's, with the hub's own command line.
func (c chainTeam) onHub(operator *layout.Process, args ...string) {
	c.t.Helper()
	const providerd = "interchain-security-pd"
	keyring := []string{"--keyring-backend", "test", "--home", c.t.TempDir()}
	c.exec(0, providerd, append([]string{"keys", "import-hex", "operator", hex.EncodeToString(operator.AccountKey().Key)}, keyring...)...)
	args = append(append([]string{"tx", "provider"}, args...), "--from", "operator", "--chain-id", c.n.Chains.Hub.ID(), "--node", "http://"+c.n.Layout.Hub.Gateway.RPC)
	unsigned, _ := c.exec(0, providerd, append(append(args, keyring...), "--generate-only")...)
	account, err := c.n.Chains.Account(c.n.Chains.Hub, operator.AccountKey())
	require.NoError(c.t, err)
	receipt, err := account.Submit(c.ctx, c.messagesOf(unsigned)...)
	require.NoError(c.t, err)
	_, err = c.n.Chains.Hub.WaitFor(c.ctx, receipt.Height+2) // so that every node of the provider has executed it
	require.NoError(c.t, err)
}

// pass has the chain's own command line read a proposal, and governance carry it out.
func (c chainTeam) pass(file string) {
	c.t.Helper()
	unsigned, _ := c.exec(0, "larkspurd", "tx", "gov", "submit-proposal", file, "--generate-only",
		"--from", layout.Address(c.n.Layout.HolderKey()).String(), "--chain-id", c.n.Chains.Chain.ID(), "--keyring-backend", "test")
	proposal := c.messagesOf(unsigned)[0].(*gov.MsgSubmitProposal)
	msgs, err := proposal.GetMsgs()
	require.NoError(c.t, err)
	require.NoError(c.t, c.n.Governance.Pass(c.ctx, proposal.Title, msgs...))
	c.awaitNextBlock()
}

// awaitNextBlock lets every node behind the public endpoint see what has just happened.
func (c chainTeam) awaitNextBlock() {
	now, err := c.n.Chains.Await(c.ctx, func(*types.QueryStatusResponse) bool { return true })
	require.NoError(c.t, err)
	_, err = c.n.Chains.Await(c.ctx, func(s *types.QueryStatusResponse) bool { return s.Height > now.Height+1 })
	require.NoError(c.t, err)
}

func (c chainTeam) messagesOf(unsigned string) []sdk.Msg {
	c.t.Helper()
	registry := codectypes.NewInterfaceRegistry()
	for _, register := range []func(codectypes.InterfaceRegistry){
		sdk.RegisterInterfaces, gov.RegisterInterfaces, consensustypes.RegisterInterfaces,
		icsprovider.RegisterInterfaces, types.RegisterInterfaces, providertypes.RegisterInterfaces,
	} {
		register(registry)
	}
	var decoded tx.Tx
	require.NoError(c.t, codec.NewProtoCodec(registry).UnmarshalJSON([]byte(unsigned), &decoded))
	return decoded.GetMsgs()
}

// shortenEvidenceWindow gives the chain CometBFT's default, as most chains have.
func (c chainTeam) shortenEvidenceWindow() {
	now, err := consensustypes.NewQueryClient(c.n.Chains.Chain).Params(c.ctx, &consensustypes.QueryParamsRequest{})
	require.NoError(c.t, err)
	authority, err := gather.Network{Chain: c.n.Chains.Chain}.Governance(c.ctx)
	require.NoError(c.t, err)
	now.Params.Evidence.MaxAgeDuration = 48 * time.Hour
	require.NoError(c.t, c.n.Governance.Pass(c.ctx, "Shorten the evidence window", &consensustypes.MsgUpdateParams{
		Authority: authority, Block: now.Params.Block, Evidence: now.Params.Evidence, Validator: now.Params.Validator,
	}))
	c.awaitNextBlock()
}

func (c chainTeam) writeCourierConfig(file string, key []byte) {
	var served []courier.ChainConfig
	for _, chain := range c.n.Layout.Chains() {
		served = append(served, courier.ChainConfig{ID: chain.ID, RPC: []string{"http://" + chain.Gateway.RPC}, GasPrice: chain.GasPrice()})
	}
	path := filepath.Join(c.dir, file)
	require.NoError(c.t, os.WriteFile(path+".key", []byte(hex.EncodeToString(key)), 0o600))
	config := courier.Config{StatusAddr: c.courierAddress, KeyFile: path + ".key", Chain: served[0], Provider: served[1], Links: served[2:]}
	chains.NameClients(&config, c.n.Chains.OpenedLinks())
	require.NoError(c.t, config.Save(path))
}

// turnMetricsOn restarts a node as an operator would have set it up, and returns where its metrics are.
func (c chainTeam) turnMetricsOn(node *layout.Process) string {
	address, path := testport.Reserve(c.t), filepath.Join(c.n.Fleet.Home(node), "config", "config.toml")
	config := map[string]any{}
	text, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, toml.Unmarshal(text, &config))
	config["instrumentation"] = map[string]any{"prometheus": true, "prometheus_listen_addr": address}
	text, err = toml.Marshal(config)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, text, 0o600))
	c.n.Fleet.Stop(node)
	require.NoError(c.t, c.n.Fleet.Start(node))
	c.awaitNextBlock()
	return address
}

// requireMetrics sees that a node, a courier and the live page between them have all that the alert rules and the dashboard use.
func (c chainTeam) requireMetrics(node string) {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	page := testport.Reserve(c.t)
	// This courier has no funds, so it does not race the one that does the work.
	for _, args := range [][]string{{"serve", "--listen", page}, {"courier"}} {
		cmd := exec.CommandContext(ctx, filepath.Join(binDir, "changeover"), append(args, "--config", filepath.Join(c.dir, "penniless.toml"))...)
		require.NoError(c.t, cmd.Start())
		go func() { _ = cmd.Wait() }()
	}
	all := c.awaitText(node+"/metrics", `changeover_present_power{chain_id="larkspur-1",set="waiting"} 0`) +
		c.awaitText(node+"/metrics", `changeover_node_validator{chain_id="larkspur-1",set="old",state="signing"} 1`) +
		c.awaitText(page+"/metrics", `link="link0-1",state="following"} 1`) +
		c.awaitText(c.courierAddress+"/metrics", `risk="no_funds"`) +
		c.awaitText(c.courierAddress+"/metrics", "changeover_courier_client_height") +
		c.awaitText(c.courierAddress+"/metrics", "changeover_courier_gas_limit")
	c.awaitText(page+"/view.json", "The gate needs more than two-thirds")
	require.Contains(c.t, all, "cometbft_consensus_height")

	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		text, err := os.ReadFile("../../operator/monitoring/" + file)
		require.NoError(c.t, err)
		metrics := regexp.MustCompile(`(changeover|cometbft)_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(c.t, metrics, file)
		for _, metric := range metrics {
			require.Contains(c.t, all, "\n"+metric+"{", file)
		}
	}
}

func (c chainTeam) awaitText(address, wanted string) string {
	c.t.Helper()
	for text := []byte{}; ; {
		if response, err := http.Get("http://" + address); err == nil {
			text, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if bytes.Contains(text, []byte(wanted)) {
			return string(text)
		}
		require.NoError(c.t, wait.For(c.ctx, 200*time.Millisecond), "%s never had %s:\n%s", address, wanted, text)
	}
}

func names(validators []overview.Validator) (names []string) {
	for _, v := range validators {
		names = append(names, v.Name)
	}
	return names
}
