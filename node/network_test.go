package node_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/larkspur/stock"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node"
)

const (
	// daemonVariable makes the test binary a larkspurd, of the kind that its value names.
	daemonVariable = "NODE_TEST_DAEMON"
	stockDaemon    = "stock"   // the SDK's own start
	sendingDaemon  = "sending" // that, with package daemon
	patience       = 2 * time.Minute
	snapshotEvery  = 10
)

var people = population.New(1, 100, 200_000)

// options are those of each daemon that is not built as larkspurd is.
var options = map[string]node.Options{}

func TestMain(m *testing.M) {
	if kind := os.Getenv(daemonVariable); kind != "" {
		go func(parent int) {
			for os.Getppid() == parent {
				time.Sleep(time.Second)
			}
			os.Exit(1) // the tests died without cleaning up
		}(os.Getppid())
		if program := programs[kind]; program != nil {
			runProgram(program)
		} else if kind == sendingDaemon {
			stock.Main(larkspur.Plain)
		} else {
			daemon.Main(options[kind], daemons[kind])
		}
		return
	}
	os.Exit(m.Run())
}

// process is a node in a process of its own. The first of a network are its validators, of equal power.
type process struct {
	*rpchttp.HTTP
	t         *testing.T
	config    *cmtconfig.Config
	id        p2p.ID
	kind      string
	program   string // if set, it is run in place of the test binary
	rpc, grpc string
	gasPrice  string
	cores     int
	// keepBlocks is how many blocks it keeps, at least; 0 for all.
	keepBlocks int
	// snapshotEvery, unless it is 0, takes the place of the constant.
	snapshotEvery int
	joinFlags     []string // if any, it is started by join
	cmd           *exec.Cmd
	exited        chan error
	paused        bool
}

// newNetwork lays out nodes that are all each other's peers, and starts none.
func newNetwork(t *testing.T, validators, others int) []*process {
	t.Parallel()
	nodes := make([]*process, validators+others)
	var keys []crypto.PubKey
	for i := range nodes {
		nodes[i] = newProcess(t)
		signer := privval.GenFilePV(nodes[i].config.PrivValidatorKeyFile(), nodes[i].config.PrivValidatorStateFile())
		signer.Save()
		keys = append(keys, signer.Key.PubKey)
	}
	genesis := larkspurtest.Genesis(t, people, keys[:validators]...)
	genesis.Consensus.Params.Evidence.MaxAgeNumBlocks = snapshotEvery
	for _, p := range nodes {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
		p.config.StateSync.RPCServers = []string{"http://" + nodes[0].rpc, "http://" + nodes[0].rpc}
		for _, peer := range nodes {
			if peer != p {
				p.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", peer.id, peer.config.P2P.ListenAddress)
			}
		}
	}
	return nodes
}

func newProcess(t *testing.T) *process {
	p := &process{t: t, config: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), kind: "honest", gasPrice: "0ulark", rpc: testport.Reserve(t), grpc: testport.Reserve(t)}
	cmtconfig.EnsureRoot(p.config.RootDir)
	key, err := p2p.LoadOrGenNodeKey(p.config.NodeKeyFile())
	require.NoError(t, err)
	p.id = key.ID()
	p.HTTP, err = rpchttp.NewWithTimeout("http://"+p.rpc, "/websocket", 30)
	require.NoError(t, err)

	p.config.RPC.ListenAddress = "tcp://" + p.rpc
	network, consensus := p.config.P2P, p.config.Consensus
	network.ListenAddress, network.PexReactor, network.AllowDuplicateIP, network.AddrBookStrict = testport.Reserve(t), false, true, false
	network.FlushThrottleTimeout, consensus.PeerGossipSleepDuration = 5*time.Millisecond, 10*time.Millisecond
	consensus.TimeoutCommit, consensus.TimeoutPropose = 50*time.Millisecond, 400*time.Millisecond
	consensus.TimeoutPrevote, consensus.TimeoutPrecommit = 100*time.Millisecond, 100*time.Millisecond
	t.Cleanup(func() {
		p.kill()
		if t.Failed() {
			t.Logf("what %s said:\n%s", p.rpc, p.logLines("module=node", "module=join", "panic", "FAILURE", "larkspurd:"))
		}
	})
	return p
}

func (p *process) path(elements ...string) string {
	return filepath.Join(p.config.RootDir, filepath.Join(elements...))
}

func (p *process) useStore(store node.StoreKind) {
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), []byte("[changeover]\nstore = '"+store+"'\nswarm-port = 0\n"), 0o600))
}

// writeConfig puts in the mempool's type, which CometBFT's template leaves at its default.
func (p *process) writeConfig() {
	path := p.path("config", "config.toml")
	cmtconfig.WriteConfigFile(path, p.config)
	text, err := os.ReadFile(path)
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(path, []byte(strings.Replace(string(text), `type = "flood"`, fmt.Sprintf("type = %q", p.config.Mempool.Type), 1)), 0o600))
}

func start(nodes ...*process) {
	for _, p := range nodes {
		p.writeConfig()
		cmd := exec.Command(cmp.Or(p.program, os.Args[0]), "start", "--home", p.config.RootDir, "--log_no_color", "--grpc.address", p.grpc,
			fmt.Sprint("--state-sync.snapshot-interval=", cmp.Or(p.snapshotEvery, snapshotEvery)), "--state-sync.snapshot-keep-recent=3",
			fmt.Sprint("--min-retain-blocks=", p.keepBlocks), "--minimum-gas-prices="+p.gasPrice)
		if len(p.joinFlags) > 0 {
			cmd.Args = append(cmd.Args, p.joinFlags...)
			cmd.Args[1] = "join"
		}
		p.launch(cmd)
	}
}

func (p *process) launch(cmd *exec.Cmd) {
	log, err := os.OpenFile(p.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	cmd.Env = append(os.Environ(), daemonVariable+"="+p.kind, fmt.Sprint("GOMAXPROCS=", max(1, p.cores)))
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(p.t, cmd.Start())
	require.NoError(p.t, log.Close())
	p.cmd, p.exited, p.paused = cmd, make(chan error, 1), false
	go func(exited chan<- error) { exited <- cmd.Wait() }(p.exited)
}

// signal returns from a SIGSTOP once the process stands still. Until the one thread that takes the signal gets a core, the others run on.
func (p *process) signal(signal syscall.Signal) {
	require.NoError(p.t, p.cmd.Process.Signal(signal))
	if signal == syscall.SIGCONT {
		p.paused = false
	} else if signal == syscall.SIGSTOP && !p.paused {
		p.paused = true
		var status syscall.WaitStatus
		_, err := syscall.Wait4(p.cmd.Process.Pid, &status, syscall.WUNTRACED, nil)
		require.NoError(p.t, err)
		require.True(p.t, status.Stopped(), "%s has exited", p.rpc)
	}
}

func (p *process) kill() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill()
		p.t.Log(p.rpc, <-p.exited)
		p.cmd = nil
	}
}

// killBetweenBlocks stalls a chain of two validators. Had the witness precommitted the next block, it could not know whether
// the other had committed that, and no node would be ready until the stall ended. So the other then gets to finish the block.
func (p *process) killBetweenBlocks(witness *process) {
	p.t.Helper()
	witness.await("say that the chain has stalled", func() bool {
		p.signal(syscall.SIGSTOP)
		status := witness.status()
		signed := privval.LoadFilePV(witness.config.PrivValidatorKeyFile(), witness.config.PrivValidatorStateFile()).LastSignState
		const precommit = 3
		if signed.Height > status.Height && (signed.Round > 0 || signed.Step == precommit) {
			p.signal(syscall.SIGCONT)
			witness.await("commit the block", func() bool { return witness.status().Height >= signed.Height })
			return false
		}
		return status.Stalled
	})
	p.kill()
}

func (p *process) stop() {
	p.signal(syscall.SIGTERM)
	p.awaitCleanExit()
}

func (p *process) awaitCleanExit() {
	p.cmd = nil
	if err := <-p.exited; err != nil {
		log, _ := os.ReadFile(p.path("log"))
		if (p.kind == stockDaemon || p.kind == sendingDaemon) && endsInTheSDKsOwnPanic(string(log)) {
			return
		}
		p.t.Fatalf("%s did not stop cleanly: %v. Its log ends:\n%s", p.rpc, err, log[max(0, len(log)-100_000):])
	}
}

// The SDK's start closes its databases without waiting for a snapshot, or for CometBFT's gossip, and either then panics.
// Such a node has finished its stop. No code of ours may be in that goroutine, nor have started it.
func endsInTheSDKsOwnPanic(log string) bool {
	life := log[max(0, strings.LastIndex(log, "starting node with ABCI CometBFT in-process")):]
	before, last, found := strings.Cut(life, "\npanic: leveldb: closed")
	return found && strings.Contains(before, "Closing blockstore") && !strings.Contains(last, "example.org/changeover")
}

// trust sets a node up to join by snapshot, as an operator would.
func (p *process) trust(source *process) {
	block, err := source.Header(p.t.Context(), nil)
	require.NoError(p.t, err)
	settings := p.config.StateSync
	settings.Enable, settings.TrustHeight, settings.TrustHash = true, block.Header.Height, block.Header.Hash().String()
}

// joinFromNothing starts a node that knows only its own ports and pace, and one block's hash.
func (p *process) joinFromNothing(source *process) {
	block, err := source.Header(p.t.Context(), nil)
	require.NoError(p.t, err)
	for _, file := range []string{p.config.GenesisFile(), p.config.PrivValidatorKeyFile(), p.config.PrivValidatorStateFile()} {
		require.NoError(p.t, os.Remove(file))
	}
	p.config.P2P.PersistentPeers, p.config.StateSync.RPCServers = "", nil
	p.joinFlags = []string{"--chain-rpc", source.rpc, fmt.Sprint("--trust-height=", block.Header.Height), "--trust-hash", block.Header.Hash().String()}
	start(p)
}

func (p *process) status() nodestatus.Status {
	ctx, cancel := context.WithTimeout(p.t.Context(), 10*time.Second)
	defer cancel()
	status, _ := nodestatus.Fetch(ctx, p.rpc)
	return status
}

func (p *process) await(what string, done func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(25 * time.Millisecond) {
		require.Empty(p.t, p.exited, "%s exited before it came to %s", p.rpc, what)
		if time.Now().After(deadline) {
			p.t.Fatalf("%s never came to %s: %+v", p.rpc, what, p.status())
		}
	}
}

func (p *process) awaitReady(height int64) {
	p.t.Helper()
	p.await(fmt.Sprint("be ready at height ", height), func() bool {
		status := p.status()
		return status.Stage == nodestatus.Ready && status.Height >= height
	})
}

func (p *process) awaitLog(phrase string) {
	p.t.Helper()
	p.await("say "+phrase, func() bool { return p.logLines(phrase) != "" })
}

func (p *process) logLines(phrases ...string) string {
	log, _ := os.ReadFile(p.path("log"))
	var found strings.Builder
	for line := range strings.Lines(string(log)) {
		for _, phrase := range phrases {
			if strings.Contains(line, phrase) {
				found.WriteString(line)
				break
			}
		}
	}
	return found.String()
}

// payment is the first of an account.
func payment(t *testing.T, account uint64) cmttypes.Tx {
	return larkspurtest.Tx(t, people, account, 0, &records.MsgPay{
		Sender: people.Address(account).String(), Recipient: people.Address(0).String(), Amount: sdk.NewInt64Coin(larkspur.Denom, 1),
	})
}

func (p *process) submit(tx cmttypes.Tx) {
	p.t.Helper()
	p.await("accept a payment", func() bool {
		res, err := p.BroadcastTxSync(p.t.Context(), tx)
		return err == nil && res.Code == 0
	})
}

// leave returns once the node holds a transaction, without waiting for a yes.
func (p *process) leave(tx cmttypes.Tx) {
	p.t.Helper()
	p.await("take a payment", func() bool {
		err := p.hasten(tx)
		return err == nil || strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
	})
}

// hasten broadcasts as a courier does, which waits for no block. It returns a code as an error.
func (p *process) hasten(tx cmttypes.Tx) error {
	client, err := jsonrpc.New("http://" + p.rpc)
	require.NoError(p.t, err)
	var res coretypes.ResultBroadcastTx
	if _, err = client.Call(p.t.Context(), "broadcast_tx_sync", map[string]any{"tx": tx, "hasty": true}, &res); err == nil && res.Code != 0 {
		err = fmt.Errorf("code %d: %s", res.Code, res.Log)
	}
	return err
}

// awaitSaved returns the height at which the node says that tx succeeded.
func (p *process) awaitSaved(tx cmttypes.Tx) (height int64) {
	p.t.Helper()
	res := p.awaitResult(tx)
	require.Zero(p.t, res.TxResult.Code, res.TxResult.Log)
	return res.Height
}

func (p *process) awaitResult(tx cmttypes.Tx) (res *coretypes.ResultTx) {
	p.t.Helper()
	p.await("save a payment", func() bool {
		var err error
		res, err = p.Tx(p.t.Context(), tx.Hash(), false)
		return err == nil
	})
	return res
}

// awaitSignature waits until a block made from now on carries the node's vote.
func (p *process) awaitSignature(witness *process) {
	p.t.Helper()
	self := privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").GetAddress()
	from := witness.status().Height
	p.await("sign a block", func() bool {
		res, err := witness.Block(p.t.Context(), nil)
		if err != nil || res.Block == nil || res.Block.Height <= from+2 {
			return false
		}
		for _, signature := range res.Block.LastCommit.Signatures {
			if signature.ValidatorAddress.String() == self.String() {
				return true
			}
		}
		return false
	})
}
