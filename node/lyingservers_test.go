package node_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/nodestatus"
)

// A node asks its rpc_servers for a commit whenever a block is late. The server needs no key.
func TestAnRPCServersMalformedCommitDoesNotEndTheNode(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, follower := nodes[0], nodes[1]
	var asked atomic.Int64
	var seen atomic.Pointer[cmttypes.Commit]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpctypes.RPCRequest
		if json.NewDecoder(r.Body).Decode(&call) != nil || call.Method != "commit" || seen.Load() == nil {
			http.NotFound(w, r)
			return
		}
		asked.Add(1)
		commit := &cmttypes.Commit{Height: 1e6, BlockID: cmttypes.BlockID{Hash: []byte{1}}, Signatures: seen.Load().Signatures}
		_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, coretypes.NewResultCommit(&cmttypes.Header{}, commit, true)))
	}))
	defer server.Close()
	follower.config.StateSync.RPCServers = []string{server.URL, server.URL}
	start(nodes...)
	follower.awaitReady(3)
	public, err := validator.Commit(t.Context(), new(int64(2)))
	require.NoError(t, err)
	seen.Store(public.Commit)

	validator.signal(syscall.SIGSTOP)
	follower.await("ask its server twice", func() bool { return asked.Load() >= 2 })
	time.Sleep(time.Second)
	validator.signal(syscall.SIGCONT)
	follower.awaitReady(validator.status().Height + 3)
}

// A node asks its rpc_servers for a commit whenever its next block is late. This server's has a block hash of one byte.
func TestAnRPCServerCannotCrashARunningValidator(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("it lies: ", lies), func(t *testing.T) {
			nodes := newNetwork(t, 2, 0)
			victim, other := nodes[0], nodes[1]
			var commit atomic.Pointer[coretypes.ResultCommit]
			var asked atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var call rpctypes.RPCRequest
				if json.NewDecoder(r.Body).Decode(&call) == nil && call.Method == "commit" && commit.Load() != nil {
					_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, commit.Load()))
					asked.Add(1)
				}
			}))
			defer server.Close()
			victim.config.StateSync.RPCServers = []string{server.URL, server.URL}
			start(nodes...)
			victim.awaitReady(5)
			old, err := victim.Commit(t.Context(), new(int64(2)))
			require.NoError(t, err)
			if lies {
				old.Commit.BlockID.Hash = []byte{1}
			}
			commit.Store(old)

			other.signal(syscall.SIGSTOP)
			require.Eventually(t, func() bool { return asked.Load() >= 3 || len(victim.exited) > 0 }, patience, 25*time.Millisecond)
			require.Zero(t, len(victim.exited), "it has exited: %.200s", victim.logLines("panic:"))
		})
	}
}

// frontOf starts an RPC server that passes each call on to the node that choose names, and may edit the answer. It returns its address.
func frontOf(t *testing.T, choose func(method string, height int64) *process, edit func(method string, answer []byte) []byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			Method string
			Params struct {
				Height int64 `json:"height,string"`
			}
		}
		_ = json.Unmarshal(body, &call)
		response, err := http.Post("http://"+choose(call.Method, call.Params.Height).rpc, "application/json", bytes.NewReader(body)) //nolint:noctx // it is on this machine
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		if edit != nil {
			answer = edit(call.Method, answer)
		}
		_, _ = w.Write(answer)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// joinThrough starts a node that has no genesis file and names no peers, on a true height and hash.
func (p *process) joinThrough(source *process, height int64, servers ...string) {
	block, err := source.Header(p.t.Context(), &height)
	require.NoError(p.t, err)
	require.NoError(p.t, os.Remove(p.config.GenesisFile()))
	p.config.P2P.PersistentPeers, p.config.StateSync.RPCServers = "", nil
	p.joinFlags = []string{"--chain-rpc", strings.Join(servers, ","), fmt.Sprint("--trust-height=", height), "--trust-hash", block.Header.Hash().String()}
	start(p)
}

// endsUp waits until a node is ready, or has exited, or has had its time. It reports whether it is ready.
func (p *process) endsUp(within time.Duration) bool {
	for began := time.Now(); time.Since(began) < within && len(p.exited) == 0; time.Sleep(50 * time.Millisecond) {
		if p.status().Stage == nodestatus.Ready {
			return true
		}
	}
	return false
}

// The impostor is an ordinary node, of a chain that has the same id and a validator of its own.
// The servers give the chain's blocks for as long as it takes to have one of the impostor's believed.
func TestRPCServersCannotLeadAJoinerOntoAnotherChain(t *testing.T) {
	const trusted = 300
	nodes := newNetwork(t, 1, 2)
	validator, impostor, joiner := nodes[0], nodes[1], nodes[2]
	key := privval.LoadFilePVEmptyState(impostor.config.PrivValidatorKeyFile(), "").Key.PubKey
	require.NoError(t, larkspurtest.Genesis(t, people, key).SaveAs(impostor.config.GenesisFile()))
	validator.config.P2P.PersistentPeers, impostor.config.P2P.PersistentPeers = "", ""
	validator.config.Consensus.TimeoutCommit, impostor.config.Consensus.TimeoutCommit = time.Millisecond, time.Second
	start(validator, impostor)
	validator.awaitReady(trusted + 2)
	impostor.awaitReady(snapshotEvery + 3)

	var forgedAt atomic.Int64
	var believed atomic.Bool
	first := frontOf(t, func(method string, height int64) *process {
		if height >= trusted || height == 0 && method != "status" && method != "net_info" && method != "blockchain" {
			return validator
		}
		forgedAt.CompareAndSwap(0, height)
		return impostor // which has not come as far as the trusted height, and says so
	}, nil)
	second := frontOf(t, func(method string, height int64) *process {
		if method == "blockchain" || height > 0 && height < trusted && believed.Load() {
			return impostor
		}
		if method == "validators" && height == forgedAt.Load() {
			believed.Store(true)
		}
		return validator
	}, nil)
	joiner.joinThrough(validator, trusted, first, second)

	for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(100 * time.Millisecond) {
		if joiner.status().Stage != nodestatus.Ready {
			continue
		}
		its, err := joiner.Header(t.Context(), nil)
		require.NoError(t, err)
		chains, err := validator.Header(t.Context(), &its.Header.Height)
		require.NoError(t, err)
		require.Equal(t, chains.Header.Hash().String(), its.Header.Hash().String(), "the node is ready, at block %d of another chain", its.Header.Height)
		return
	}
}

// After a handoff, one of the servers that an operator once named may well have been switched off.
func TestANodeThatIsLeftBehindRejoinsThoughOneOfItsRPCServersIsDown(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, sleeper := nodes[0], nodes[1]
	validator.keepBlocks, sleeper.keepBlocks = 1, 1
	start(validator)
	validator.awaitReady(snapshotEvery + 2)
	sleeper.trust(validator)
	start(sleeper)
	sleeper.awaitReady(validator.status().Height + snapshotEvery)
	left := sleeper.status().Height
	sleeper.stop()
	validator.await("prune what the sleeper needs", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > left+3*snapshotEvery
	})

	sleeper.config.StateSync.RPCServers[1] = "http://127.0.0.1:1"
	start(sleeper)
	sleeper.awaitLog("fetching the state again")
	require.True(t, sleeper.endsUp(time.Minute), "it has given up its data, and says: %.200s", sleeper.logLines("Cannot use what the peers offer"))
}

// editGenesis changes one field of the genesis file that a server hands out.
func editGenesis(field, value string) func(string, []byte) []byte {
	return func(method string, answer []byte) []byte {
		if method != "genesis_chunked" {
			return answer
		}
		return regexp.MustCompile(`"data":"[^"]+"`).ReplaceAllFunc(answer, func(data []byte) []byte {
			text, _ := base64.StdEncoding.DecodeString(string(data[len(`"data":"`) : len(data)-1]))
			text = regexp.MustCompile(`"`+field+`":"[^"]+"`).ReplaceAll(text, fmt.Appendf(nil, "%q:%q", field, value))
			return fmt.Appendf(nil, `"data":%q`, base64.StdEncoding.EncodeToString(text))
		})
	}
}

// A node may refuse such a file. If it takes it, it must not count as ready without the chain's history.
func TestAFalseFirstHeightFromAnRPCServerHidesNoHistory(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("it lies: ", lies), func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, joiner := nodes[0], nodes[1]
			standard(nodes...)
			validator.config.Consensus.TimeoutCommit = 250 * time.Millisecond
			start(validator)
			old := payment(t, 1)
			validator.submit(old)
			savedAt := validator.awaitSaved(old)
			validator.awaitReady(savedAt + 2*snapshotEvery)

			tip := validator.status().Height
			var edit func(string, []byte) []byte
			if lies {
				edit = editGenesis("initial_height", fmt.Sprint(tip-2))
			}
			validator.awaitReady(tip + 1)
			joiner.joinThrough(validator, tip, frontOf(t, func(string, int64) *process { return validator }, edit))
			if !joiner.endsUp(time.Minute) {
				require.True(t, lies)
				return
			}
			_, err := joiner.Commit(t.Context(), &savedAt)
			require.NoError(t, err, "the node is ready, and its archive lacks the chain's headers")
		})
	}
}

func TestAFalseGenesisTimeFromAnRPCServerDoesNotStopAJoiner(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	joiner.joinThrough(validator, snapshotEvery, frontOf(t, func(string, int64) *process { return validator }, editGenesis("genesis_time", "2200-01-01T00:00:00Z")))
	if !joiner.endsUp(45 * time.Second) {
		require.Empty(t, joiner.logLines("Sleeping until then"))
	}
}

// The second joiner names only the first, as all may once the old set has gone.
func TestAJoinerHandsOnNoGenesisFileThatItHasFetched(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, joiner, second := nodes[0], nodes[1], nodes[2]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	joiner.joinThrough(validator, snapshotEvery, frontOf(t, func(string, int64) *process { return validator }, editGenesis("genesis_time", "2001-01-01T00:00:00Z")))
	joiner.awaitReady(2 * snapshotEvery)
	_, err := joiner.Genesis(t.Context())
	require.ErrorContains(t, err, "cannot verify a genesis file")
	_, err = joiner.GenesisChunked(t.Context(), 0)
	require.ErrorContains(t, err, "cannot verify a genesis file")

	second.joinThrough(validator, snapshotEvery, "http://"+joiner.rpc)
	second.awaitReady(validator.status().Height)

	joiner.stop()
	file, err := os.ReadFile(validator.config.GenesisFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(joiner.config.GenesisFile(), file, 0o600))
	start(joiner)
	joiner.awaitReady(validator.status().Height)
	its, err := joiner.Genesis(t.Context())
	require.NoError(t, err)
	chains, err := validator.Genesis(t.Context())
	require.NoError(t, err)
	require.Equal(t, chains, its)
}

func TestAServerThatIsNamedFirstCannotKeepANodeFromJoining(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	validator := nodes[0]
	validator.config.P2P.PersistentPeers = "" // or it would find them
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	lies := map[string]func(string, []byte) []byte{
		"another chain's id": editGenesis("chain_id", "another-1"),
		"an id that only the SDK reads": func(method string, answer []byte) []byte {
			if method != "genesis_chunked" {
				return answer
			}
			file := fmt.Appendf(nil, `{"genesis_time":"2001-01-01T00:00:00Z","chain_id":%q,"Chain_ID":"another-1"}`, larkspurtest.ChainID)
			return regexp.MustCompile(`"data":"[^"]+"`).ReplaceAll(answer, fmt.Appendf(nil, `"data":%q`, base64.StdEncoding.EncodeToString(file)))
		},
		"dead peers": func(_ string, answer []byte) []byte {
			return regexp.MustCompile(`"listen_addr":"[^"]+"`).ReplaceAll(answer, []byte(`"listen_addr":"tcp://127.0.0.1:9"`))
		},
	}
	joiners := map[string]*process{}
	for name, lie := range lies {
		joiners[name] = nodes[1+len(joiners)]
		joiners[name].joinThrough(validator, snapshotEvery, frontOf(t, func(string, int64) *process { return validator }, lie), "http://"+validator.rpc)
	}
	for name, joiner := range joiners {
		t.Run(name, func(t *testing.T) { require.True(t, joiner.endsUp(time.Minute)) })
	}
}

// The state that the node has verified holds the true parameters, in x/consensus.
func TestFalseConsensusParametersFromAnRPCServerDoNotRuinAHome(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	var lied atomic.Bool
	joiner.joinThrough(validator, snapshotEvery, frontOf(t, func(string, int64) *process { return validator }, func(method string, answer []byte) []byte {
		if method != "consensus_params" || lied.Swap(true) {
			return answer
		}
		return bytes.Replace(answer, []byte(`"vote_extensions_enable_height":"0"`), []byte(`"vote_extensions_enable_height":"1"`), 1)
	}))
	for range 3 { // the server tells the truth from now on
		if joiner.endsUp(20 * time.Second) {
			return
		}
		joiner.kill()
		start(joiner)
	}
	t.Fatalf("the node is not ready after three starts: %.300s", joiner.logLines("panic", "FAILURE", "larkspurd:", "extension"))
}

// The validator and its RPC server are stock, and have every block.
func TestANodeBecomesReadyBehindStockPeers(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	validator.kind = stockDaemon
	start(validator)
	validator.await("make snapshots", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.LatestBlockHeight > 2*snapshotEvery
	})
	joiner.trust(validator)
	start(joiner)
	joiner.await("follow the chain", func() bool {
		stage := joiner.status().Stage
		return stage == nodestatus.FillingArchive || stage == nodestatus.Ready
	})
	require.True(t, joiner.endsUp(45*time.Second), "it stays at %+v", joiner.status())
}
