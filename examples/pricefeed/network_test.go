package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

const (
	daemonVariable         = "PRICEFEED_TEST_DAEMON" // makes the test binary the daemon, with the kind of node that it names
	standardNode, fastNode = "standard", "fast"
	chainID                = "pricefeed-1"
	patience               = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(daemonVariable) == "" {
		os.Exit(m.Run())
	}
	go func(parent int) {
		for os.Getppid() == parent {
			time.Sleep(time.Second)
		}
		os.Exit(1) // the tests died without cleaning up
	}(os.Getppid())
	if os.Getenv(daemonVariable) == fastNode {
		daemon(node.Options{Replace: fast.Parts})
	} else {
		main()
	}
}

// process is a validator's home, and its node.
type process struct {
	*rpchttp.HTTP
	t       *testing.T
	config  *cmtconfig.Config
	key     *privval.FilePV
	kind    string
	flags   []string // of start and join
	running *exec.Cmd
}

func newProcess(t *testing.T, flags ...string) *process {
	p := &process{t: t, config: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), kind: standardNode, flags: flags}
	p.run("init", "validator", "--chain-id", chainID)
	p.key = privval.LoadFilePV(p.config.PrivValidatorKeyFile(), p.config.PrivValidatorStateFile())
	network, consensus := p.config.P2P, p.config.Consensus
	p.config.RPC.ListenAddress, network.ListenAddress = "tcp://"+testport.Reserve(t), testport.Reserve(t)
	network.PexReactor, network.AllowDuplicateIP, network.AddrBookStrict = false, true, false
	network.FlushThrottleTimeout, consensus.PeerGossipSleepDuration = 5*time.Millisecond, 10*time.Millisecond
	consensus.TimeoutCommit, consensus.TimeoutPropose = 200*time.Millisecond, time.Second
	require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte("minimum-gas-prices = '0stake'\ngrpc.enable = false\nchangeover.swarm-port = 0\n"), 0o600))
	var err error
	p.HTTP, err = rpchttp.NewWithTimeout(p.config.RPC.ListenAddress, "/websocket", 30)
	require.NoError(t, err)
	t.Cleanup(func() {
		p.kill()
		if log, _ := os.ReadFile(p.path("log")); t.Failed() {
			said := regexp.MustCompile(`(?m)^.*(module=(node|archive|join|baseapp)|panic|FAILURE|pricefeedd:).*\n`).FindAllString(string(log), -1)
			t.Logf("what %s last said:\n%s", p.config.RPC.ListenAddress, strings.Join(said[max(0, len(said)-15):], ""))
		}
	})
	return p
}

func (p *process) path(elements ...string) string {
	return filepath.Join(p.config.RootDir, filepath.Join(elements...))
}

func (p *process) command(args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], append(args, "--home", p.config.RootDir)...)
	cmd.Env = append(os.Environ(), daemonVariable+"="+p.kind, "GOMAXPROCS=2")
	return cmd
}

func (p *process) run(args ...string) string {
	p.t.Helper()
	var complaints strings.Builder
	cmd := p.command(args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	require.NoError(p.t, err, "%s: %s", args, &complaints)
	return strings.TrimSpace(string(output))
}

// start runs the command start or join.
func (p *process) start(args ...string) {
	cmtconfig.WriteConfigFile(p.path("config", "config.toml"), p.config)
	log, err := os.OpenFile(p.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer log.Close()
	p.running = p.command(append(append(args, p.flags...), "--log_no_color", "--state-sync.snapshot-interval=10")...)
	p.running.Stdout, p.running.Stderr = log, log
	require.NoError(p.t, p.running.Start())
}

func (p *process) join(source *process) {
	block, err := source.Header(p.t.Context(), nil)
	require.NoError(p.t, err)
	p.start("join", "--chain-rpc", source.config.RPC.ListenAddress, fmt.Sprint("--trust-height=", block.Header.Height), "--trust-hash", block.Header.Hash().String())
}

func (p *process) kill() {
	if p.running != nil {
		_ = p.running.Process.Kill()
		_ = p.running.Wait()
		p.running = nil
	}
}

// useRemoteSigner moves the key to CometBFT's own.
func (p *process) useRemoteSigner() {
	address := testport.Reserve(p.t)
	p.config.PrivValidatorListenAddr = "tcp://" + address
	require.NoError(p.t, os.Remove(p.config.PrivValidatorKeyFile()))
	dialer := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), privval.DialTCPFn(address, time.Minute, ed25519.GenPrivKey()),
		privval.SignerDialerEndpointConnRetries(10_000), privval.SignerDialerEndpointTimeoutReadWrite(time.Minute))
	signer := testsigner.NewServer(dialer, chainID, privval.NewFilePV(p.key.Key.PrivKey, "", filepath.Join(p.t.TempDir(), "state.json")))
	require.NoError(p.t, signer.Start())
	p.t.Cleanup(func() { _ = signer.Stop() })
}

func (p *process) await(what string, done func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		require.False(p.t, time.Now().After(deadline), "%s never came to %s", p.config.RPC.ListenAddress, what)
	}
}

func (p *process) height() int64 {
	if info, err := p.ABCIInfo(p.t.Context()); err == nil {
		return info.Response.LastBlockHeight
	}
	return 0
}

func (p *process) awaitHeight(height int64) {
	p.t.Helper()
	p.await(fmt.Sprint("height ", height), func() bool { return p.height() >= height })
}

// connect makes all the nodes each other's peers.
func connect(nodes ...*process) {
	for _, p := range nodes {
		key, err := p2p.LoadNodeKey(p.config.NodeKeyFile())
		require.NoError(p.t, err)
		for _, peer := range nodes {
			if peer != p {
				peer.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", key.ID(), p.config.P2P.ListenAddress)
			}
		}
	}
}

// found makes a genesis by the daemon's own commands. The first founder has the stake to decide a vote alone, and not to make a block.
func found(founders []*process, extensionsFrom int64) {
	first, t := founders[0], founders[0].t
	require.NoError(t, os.Mkdir(first.path("config", "gentx"), 0o700))
	for i, p := range founders {
		p.run("keys", "add", "operator", "--keyring-backend=test")
		address := p.run("keys", "show", "operator", "-a", "--keyring-backend=test")
		require.True(t, strings.HasPrefix(address, prefix+"1"), address)
		first.run("genesis", "add-genesis-account", address, "1000000000000stake")
		if p != first {
			p.run("genesis", "add-genesis-account", address, "1000000000000stake")
		}
		p.run("genesis", "gentx", "operator", fmt.Sprint(6-i, "0000000000stake"), "--chain-id", chainID, "--keyring-backend=test", "--ip=127.0.0.1",
			"--output-document", first.path("config", "gentx", fmt.Sprint(i, ".json")))
	}
	first.run("genesis", "collect-gentxs")

	genesis, err := genutiltypes.AppGenesisFromFile(first.config.GenesisFile())
	require.NoError(t, err)
	genesis.AppState = json.RawMessage(strings.NewReplacer(
		`"voting_period": "172800s"`, `"voting_period": "8s"`, `"expedited_voting_period": "86400s"`, `"expedited_voting_period": "1s"`,
	).Replace(string(genesis.AppState)))
	params := genesis.Consensus.Params
	params.ABCI.VoteExtensionsEnableHeight, params.Block.MaxGas, params.Evidence.MaxAgeDuration = extensionsFrom, 10_000_000, 21*24*time.Hour
	for _, p := range founders {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
}
