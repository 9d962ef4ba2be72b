//go:build slow

package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

const (
	patience = 2 * time.Minute
	tokens   = "000000000000000000" + denom
	gasPrice = "10000000000" + denom
	keyring  = "--keyring-backend=test"
)

// process is a validator's home, and its node.
type process struct {
	*rpchttp.HTTP
	t                  *testing.T
	build, chainID     string
	config             *cmtconfig.Config
	key                crypto.PubKey
	payee              sdk.AccAddress // a founder's is its operator
	jsonRPC, webSocket string
	running            *exec.Cmd
}

func newProcess(t *testing.T, build, chainID string) *process {
	p := &process{t: t, build: build, chainID: chainID, config: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), jsonRPC: testport.Reserve(t), webSocket: testport.Reserve(t)}
	p.run("init", "validator", "--chain-id", chainID)
	p.key = privval.LoadFilePV(p.config.PrivValidatorKeyFile(), p.config.PrivValidatorStateFile()).Key.PubKey
	p.payee = crypto.CRandBytes(20)
	network, consensus := p.config.P2P, p.config.Consensus
	p.config.RPC.ListenAddress, network.ListenAddress, p.config.Mempool.Type = "tcp://"+testport.Reserve(t), testport.Reserve(t), mempoolType
	network.PexReactor, network.AllowDuplicateIP, network.AddrBookStrict = false, true, false
	network.FlushThrottleTimeout, consensus.PeerGossipSleepDuration = 5*time.Millisecond, 10*time.Millisecond
	consensus.TimeoutCommit, consensus.TimeoutPropose = 300*time.Millisecond, time.Second
	p.write("config/app.toml", fmt.Sprintf("minimum-gas-prices = '0%s'\ngrpc.address = %q\nchangeover.swarm-port = 0\nchangeover.fast.mempool = false\nstate-sync.snapshot-interval = 10\n"+
		"[json-rpc]\nenable = true\naddress = %q\nws-address = %q\n", denom, testport.Reserve(t), p.jsonRPC, p.webSocket))
	var err error
	p.HTTP, err = rpchttp.NewWithTimeout(p.url(), "/websocket", 30)
	require.NoError(t, err)
	t.Cleanup(func() {
		p.kill()
		if log, _ := os.ReadFile(p.path("log")); t.Failed() && len(log) > 0 {
			said := regexp.MustCompile(`(?m)^.*( ERR |module=(node|join)|panic|FAILURE|evmchaind:).*\n`).FindAllString(string(log), -1)
			said = slices.DeleteFunc(said, regexp.MustCompile(`module=p2p|signing guard|already known|tx not found in mempool`).MatchString)
			t.Logf("what %s last said:\n%s", p.url(), strings.Join(said[max(0, len(said)-6):], ""))
		}
	})
	return p
}

func (p *process) url() string { return strings.Replace(p.config.RPC.ListenAddress, "tcp", "http", 1) }

func (p *process) path(name string) string { return filepath.Join(p.config.RootDir, name) }

func (p *process) write(name, text string) (path string) {
	require.NoError(p.t, os.WriteFile(p.path(name), []byte(text), 0o600))
	return p.path(name)
}

func (p *process) run(args ...string) string {
	p.t.Helper()
	var complaints strings.Builder
	cmd := daemon(p.build, append(args, "--home", p.config.RootDir)...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	require.NoError(p.t, err, "%s: %s", args, &complaints)
	return strings.TrimSpace(string(output))
}

// start runs the command start or join.
func (p *process) start(args ...string) {
	cmtconfig.WriteConfigFile(p.path("config/config.toml"), p.config)
	log, err := os.OpenFile(p.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer log.Close()
	p.running = daemon(p.build, append(args, "--log_no_color", "--home", p.config.RootDir)...)
	p.running.Stdout, p.running.Stderr = log, log
	require.NoError(p.t, p.running.Start())
}

func (p *process) join(source *process) {
	block, err := source.Header(p.t.Context(), nil)
	require.NoError(p.t, err)
	p.start("join", "--chain-rpc", source.url(), fmt.Sprint("--trust-height=", block.Header.Height), "--trust-hash", block.Header.Hash().String())
}

func (p *process) kill() {
	if p.running != nil {
		_ = p.running.Process.Kill()
		_ = p.running.Wait()
		p.running = nil
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		require.False(t, time.Now().After(deadline), "gave up waiting for %s", what)
	}
}

// height is 0 unless the node is at the tip.
func (p *process) height() int64 {
	if status, err := p.Status(p.t.Context()); err == nil && !status.SyncInfo.CatchingUp {
		return status.SyncInfo.LatestBlockHeight
	}
	return 0
}

func (p *process) awaitHeight(height int64) {
	p.t.Helper()
	await(p.t, fmt.Sprint(p.url(), " to reach height ", height), func() bool { return p.height() >= height })
}

// send has a founder's operator send a Cosmos transaction, and waits until it has succeeded.
func (p *process) send(args ...string) {
	p.t.Helper()
	var sent struct{ TxHash string }
	output := p.run(append(args, "--from=operator", keyring, "--chain-id", p.chainID, "--node", p.url(), "--gas=500000", "--gas-prices", gasPrice, "--yes", "--output=json")...)
	require.NoError(p.t, json.Unmarshal([]byte(output), &sent))
	require.Contains(p.t, output, `"code":0`)
	hash, err := hex.DecodeString(sent.TxHash)
	require.NoError(p.t, err)
	await(p.t, fmt.Sprint(args), func() bool {
		saved, err := p.Tx(p.t.Context(), hash, false)
		if err == nil {
			require.Zero(p.t, saved.TxResult.Code, saved.TxResult.Log)
		}
		return err == nil
	})
}

type wallet struct{ Address, Mnemonic string }

// newWallet has an Ethereum-style key, by cosmos/evm's own keyring.
func (p *process) newWallet(name string) (w wallet) {
	require.NoError(p.t, json.Unmarshal([]byte(p.run("keys", "add", name, keyring, "--output=json")), &w))
	return w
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

// found makes a genesis by the daemon's own commands. The first founder has the stake to decide a vote alone.
func found(founders []*process, funded ...string) {
	first, t := founders[0], founders[0].t
	require.NoError(t, os.Mkdir(first.path("config/gentx"), 0o700))
	for i, p := range founders {
		operator := p.newWallet("operator").Address
		p.payee = sdk.MustAccAddressFromBech32(operator)
		p.run("genesis", "add-genesis-account", operator, "1000"+tokens)
		p.run("genesis", "gentx", "operator", fmt.Sprint(6-i, tokens), "--chain-id", p.chainID, keyring, "--ip=127.0.0.1", "--gas-prices", gasPrice,
			"--output-document", first.path(fmt.Sprint("config/gentx/", i, ".json")))
		if p != first {
			funded = append(funded, operator)
		}
	}
	for _, address := range funded {
		first.run("genesis", "add-genesis-account", address, "1000"+tokens)
	}
	first.run("genesis", "collect-gentxs")

	genesis, err := genutiltypes.AppGenesisFromFile(first.config.GenesisFile())
	require.NoError(t, err)
	genesis.AppState = json.RawMessage(strings.NewReplacer(
		`"voting_period": "172800s"`, `"voting_period": "12s"`, `"expedited_voting_period": "86400s"`, `"expedited_voting_period": "1s"`,
	).Replace(string(genesis.AppState)))
	genesis.Consensus.Params.Block.MaxGas, genesis.Consensus.Params.Evidence.MaxAgeDuration = 30_000_000, 21*24*time.Hour
	for _, p := range founders {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
}
