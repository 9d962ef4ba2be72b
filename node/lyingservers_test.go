package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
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
