package node_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/nodetest"
)

type table = map[string]any

// configure writes an app.toml with these switches. appMempool is the size of the SDK's mempool, or -1 for none.
func (p *process) configure(switches table, appMempool int) {
	p.configureWith(table{"fast": switches}, appMempool)
}

func (p *process) configureWith(own table, appMempool int) {
	own["store"], own["swarm-port"] = "chunked", 0
	text, err := toml.Marshal(table{"pruning": "default", "mempool": table{"max-txs": appMempool}, "changeover": own})
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), text, 0o600))
}

func standard(nodes ...*process) {
	for _, p := range nodes {
		p.configure(nodetest.FastSwitches(false), -1)
	}
}

// stockMempool makes them standard nodes with CometBFT's mempool.
func stockMempool(nodes ...*process) {
	for _, p := range nodes {
		p.configureWith(table{"mempool": "cometbft", "fast": nodetest.FastSwitches(false)}, -1)
	}
}

// behindBothMempools runs a test with standard nodes that have the pool, and with ones that have CometBFT's mempool.
func behindBothMempools(t *testing.T, validators, others int, test func(*testing.T, []*process)) {
	t.Parallel()
	for name, choose := range map[string]func(...*process){"pool": standard, "cometbft": stockMempool} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, validators, others)
			choose(nodes...)
			test(t, nodes)
		})
	}
}

// onEveryKind is onBothKinds for a test of what becomes of a transaction. It also runs with CometBFT's mempool.
func onEveryKind(t *testing.T, validators, others int, test func(*testing.T, []*process)) {
	onBothKinds(t, validators, others, test)
	t.Run("cometbft", func(t *testing.T) {
		nodes := newNetwork(t, validators, others)
		stockMempool(nodes...)
		test(t, nodes)
	})
}

// onBothKinds runs a test with fast nodes, and with standard ones.
func onBothKinds(t *testing.T, validators, others int, test func(*testing.T, []*process)) {
	t.Parallel()
	t.Run("fast", func(t *testing.T) { test(t, newNetwork(t, validators, others)) })
	t.Run("standard", func(t *testing.T) {
		nodes := newNetwork(t, validators, others)
		standard(nodes...)
		test(t, nodes)
	})
}

func TestAStandardNodeLinksNothingOfTheFastOne(t *testing.T) {
	daemons := map[string]string{".": ".", "../examples/pricefeed": "."}
	if cosmos.Family == "sdk53" {
		daemons["../examples/adopter"] = "./after"
	}
	for dir, daemon := range daemons {
		imports, err := exec.CommandContext(t.Context(), "go", "list", "-C", dir, "-deps", daemon).Output()
		require.NoError(t, err)
		require.Contains(t, string(imports), "example.org/changeover/node/internal/heartbeat\n")
		for _, fast := range []string{"node/fast", "node/chunkedstore", "internal/fast/", "store\n", "node/internal/statesync/swarm\n", "node/internal/statesync/swarm/"} {
			require.NotContains(t, string(imports), "example.org/changeover/"+fast, dir)
		}
	}
}

// Each home goes through eight of the combinations, and must find in each what it saved in the others.
func TestEveryCombinationOfSwitchesWorksOnTheSameData(t *testing.T) {
	t.Parallel()
	const homes = 4
	names := slices.Sorted(maps.Keys(nodetest.FastSwitches(true)))
	for home := range homes {
		t.Run(fmt.Sprint(home), func(t *testing.T) {
			validator, savedAt := newNetwork(t, 1, 0)[0], map[string]int64{}
			for combination := home; combination < 1<<len(names); combination += homes {
				switches := table{}
				for i, name := range names {
					switches[name] = combination>>(len(names)-1-i)&1 == 1
				}
				t.Log(switches)
				validator.configure(switches, -1)
				start(validator)
				tx := payment(t, uint64(1+combination))
				validator.submit(tx)
				savedAt[string(tx)] = validator.awaitSaved(tx)
				for earlier, height := range savedAt {
					require.Equal(t, height, validator.awaitSaved(cmttypes.Tx(earlier)))
				}
				validator.stop()
			}
		})
	}
}

func TestWhatCannotWorkIsRefusedAtTheStart(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	refused := func(reason string) {
		t.Helper()
		start(p)
		require.Eventually(t, func() bool { return len(p.exited) > 0 }, patience, 25*time.Millisecond)
		require.Error(t, <-p.exited)
		p.cmd = nil
		require.NotEmpty(t, p.logLines(reason))
	}
	p.configure(nodetest.FastSwitches(true), 100)
	refused("the application has a mempool of its own")
	p.configureWith(table{"mempool": "cometbft"}, -1)
	refused(`mempool is on, but [changeover] has mempool = "cometbft"`)
	p.configureWith(table{"mempool": "flood"}, -1)
	refused(`mempool is "flood", and must be "pool" or "cometbft"`)
	p.configure(table{"mempol": false}, -1)
	refused("invalid keys: mempol")
	standard(p)
	p.config.Mempool.Type = "nop"
	refused(`type must be "flood"`)
}

// An operator checks a release while the one before it runs, so that no setting is first refused at the upgrade's height.
func TestSettingsCanBeCheckedBesideARunningNode(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind = stockDaemon
	start(p)
	p.submit(payment(t, 1))
	check := func(flags ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{"start", "--check", "--minimum-gas-prices=0ulark", "--home", p.config.RootDir}, flags...)...)
		cmd.Env = append(os.Environ(), daemonVariable+"=honest")
		said, err := cmd.CombinedOutput()
		return string(said), err
	}
	said, err := check()
	require.NoError(t, err, said)
	require.Contains(t, said, "accepts these settings")

	said, err = check("--mempool.max-txs=5000")
	require.Error(t, err)
	require.Contains(t, said, "the application has a mempool of its own")

	for flag, setting := range map[string]string{
		"--p2p.persistent_peers=abc@x": "persistent_peers", "--p2p.unconditional_peer_ids=zz": "unconditional_peer_ids",
		"--p2p.laddr=tcp://nonsense": "[p2p]: laddr", "--grpc.address=nonsense": "[grpc]: address",
		"--p2p.laddr=tcp://127.0.0.1:309000": "[p2p]: laddr", "--grpc.address=tcp://127.0.0.1:9090": "[grpc]: address",
		"--p2p.seeds=abc@x": "seeds", "--rpc.laddr=127.0.0.1:26657": "[rpc]: laddr",
		"--rpc.laddr=http://127.0.0.1:26657": "[rpc]: laddr",
		"--priv_validator_laddr=127.0.0.1":   "priv_validator_laddr", "--moniker=Zürich": "moniker", "--db_backend=paper": "db_backend",
		"--p2p.laddr=tcp://:26656":                  "[p2p]: laddr",
		"--p2p.laddr=" + p.config.RPC.ListenAddress: "has that port too",
	} {
		said, err = check(flag, "--grpc.enable", "--p2p.pex")
		require.Error(t, err, flag)
		require.Contains(t, said, setting)
	}

	standard(p)
	p.writeConfig()
	fastLog := p.path("data", "pending-txs")
	require.NoError(t, os.WriteFile(fastLog, nil, 0o600))
	said, err = check()
	require.NoError(t, err, said)
	require.FileExists(t, fastLog, "a check touches no data")

	p.config.Mempool.Type = "nop"
	p.writeConfig()
	said, err = check()
	require.Error(t, err)
	require.Contains(t, said, `type must be "flood"`)
	p.submit(payment(t, 2))
	p.awaitSaved(payment(t, 2))
}
