//go:build slow

package wasmd

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/testport"
)

const (
	binDir   = "../../../bin"
	chainID  = "wasm-1"
	patience = 3 * time.Minute
)

// The two builds of wasmd: as it was released, and with the patch.
var before, after = filepath.Join(binDir, "wasmd", "before"), filepath.Join(binDir, "wasmd", "after")

// node is one home, which is driven by nothing but wasmd's own command line.
type node struct {
	*rpchttp.HTTP
	t      *testing.T
	name   string
	daemon string
	config *cmtconfig.Config
	peer   string // its address, as others list it
	// rest and grpc are empty unless it serves those.
	rest, grpc string
	cmd        *exec.Cmd
	exited     chan struct{} // holds a token once the process has ended
}

func newNode(t *testing.T, name, daemon string) *node {
	n := &node{t: t, name: name, daemon: daemon, config: cmtconfig.DefaultConfig().SetRoot(t.TempDir())}
	n.run("init", name, "--chain-id", chainID)
	n.config.RPC.ListenAddress = "tcp://" + testport.Reserve(t)
	network := n.config.P2P
	network.ListenAddress, network.PexReactor, network.AllowDuplicateIP, network.AddrBookStrict = testport.Reserve(t), false, true, false
	n.config.Consensus.TimeoutCommit = 300 * time.Millisecond
	// CometBFT's own waits suit blocks of 5 s. With them, a node that leaves block sync early gains nothing on a chain this quick.
	n.config.Consensus.PeerGossipSleepDuration, network.FlushThrottleTimeout = 10*time.Millisecond, 2*time.Millisecond
	cmtconfig.WriteConfigFile(n.path("config", "config.toml"), n.config)
	n.peer = n.run("comet", "show-node-id") + "@" + network.ListenAddress
	var err error
	n.HTTP, err = rpchttp.New(n.config.RPC.ListenAddress, "/websocket")
	require.NoError(t, err)
	t.Cleanup(func() {
		if n.stop(); t.Failed() {
			t.Logf("what %s said:\n%s", name, n.logLines("module=node", "module=join", "panic", "FAILURE", "Error:"))
		}
	})
	return n
}

func (n *node) path(elements ...string) string {
	return filepath.Join(n.config.RootDir, filepath.Join(elements...))
}

func (n *node) command(args ...string) *exec.Cmd {
	cmd := exec.Command(n.daemon, slices.Concat(args, []string{"--home", n.config.RootDir})...)
	cmd.Env = append(os.Environ(), "HOME="+n.config.RootDir)
	return cmd
}

func (n *node) try(args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := n.command(args...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: wasmd %s: %w: %s", n.name, args, err, &complaint)
	}
	return strings.TrimSpace(string(output)), err
}

func (n *node) run(args ...string) string {
	n.t.Helper()
	output, err := n.try(args...)
	require.NoError(n.t, err)
	return output
}

// query decodes the node's own answer into a value.
func (n *node) query(into any, args ...string) error {
	output, err := n.try(slices.Concat([]string{"query"}, args, []string{"--node", n.config.RPC.ListenAddress, "-o", "json"})...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(output), into)
}

// ask goes past the command line, which in wasmd 0.54 spells enums and messages otherwise.
func (n *node) ask(method string, request, answer proto.Message) bool {
	data, err := proto.Marshal(request)
	require.NoError(n.t, err)
	result, err := n.ABCIQuery(n.t.Context(), method, data)
	return err == nil && result.Response.IsOK() && proto.Unmarshal(result.Response.Value, answer) == nil
}

// start takes "start" or "join", with any flags.
func (n *node) start(peers []*node, args ...string) {
	var listed []string
	for _, peer := range peers {
		if peer != n {
			listed = append(listed, peer.peer)
		}
	}
	log, err := os.OpenFile(n.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	defer log.Close()
	servers := []string{"--grpc.enable=false"}
	if n.rest != "" {
		servers = []string{"--grpc.address", n.grpc, "--api.enable", "--api.address", "tcp://" + n.rest}
	}
	n.cmd = n.command(slices.Concat(args, servers, []string{"--log_no_color", "--p2p.persistent_peers", strings.Join(listed, ",")})...)
	n.cmd.Stdout, n.cmd.Stderr = log, log
	require.NoError(n.t, n.cmd.Start())
	n.exited = make(chan struct{}, 1)
	go func(cmd *exec.Cmd, exited chan<- struct{}) {
		_ = cmd.Wait() // its log says why
		exited <- struct{}{}
	}(n.cmd, n.exited)
}

func (n *node) stop() {
	if n.cmd == nil {
		return
	}
	_ = n.cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	select {
	case <-n.exited:
	case <-time.After(15 * time.Second):
		_ = n.cmd.Process.Kill()
		<-n.exited
	}
	n.cmd = nil
}

func (n *node) await(what string, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		exited := len(n.exited) > 0 // first, since its last words may be what is awaited
		if done() {
			return
		}
		require.False(n.t, exited, "%s exited before it came to %s", n.name, what)
		require.True(n.t, time.Now().Before(deadline), "%s never came to %s", n.name, what)
	}
}

func (n *node) height() int64 {
	status, err := n.Status(n.t.Context())
	if err != nil {
		return 0
	}
	return status.SyncInfo.LatestBlockHeight
}

func (n *node) stage() nodestatus.Status {
	status, _ := nodestatus.Fetch(n.t.Context(), n.config.RPC.ListenAddress)
	return status
}

func (n *node) awaitReady(height int64) {
	n.t.Helper()
	n.await(fmt.Sprint("be ready at height ", height), func() bool {
		status := n.stage()
		return status.Stage == nodestatus.Ready && status.Height >= height
	})
}

func (n *node) logLines(phrases ...string) string {
	log, _ := os.ReadFile(n.path("log"))
	var found strings.Builder
	for line := range strings.Lines(string(log)) {
		if slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(line, phrase) }) {
			found.WriteString(line)
		}
	}
	return found.String()
}

// edit replaces text in a file of the node's config folder.
func (n *node) edit(file string, oldAndNew ...string) {
	text, err := os.ReadFile(n.path("config", file))
	require.NoError(n.t, err)
	require.NoError(n.t, os.WriteFile(n.path("config", file), []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))), 0o600))
}
