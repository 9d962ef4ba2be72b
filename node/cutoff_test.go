package node_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// A node that has just been cut off cannot know it, and for some seconds answers from an old state. So does a stock node, for good.
func TestACutOffNodeStopsAnsweringWhereAStockNodeGoesOn(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, ours, stock := nodes[0], nodes[1], nodes[2]
	stock.kind = "stock"
	for _, p := range nodes[1:] {
		p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	}
	start(nodes...)
	answers := func(p *process) bool {
		status, err := p.Status(t.Context())
		if err != nil || status.SyncInfo.CatchingUp {
			return false
		}
		reply, err := p.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		return err == nil && reply.Response.IsOK()
	}
	stock.await("answer", func() bool { return answers(stock) })
	ours.awaitReady(3)

	validator.signal(syscall.SIGSTOP)
	cut := time.Now()
	ours.await("refuse", func() bool { return !answers(ours) })
	t.Log("refusing after", time.Since(cut))
	require.Equal(t, nodestatus.CatchingUp, ours.status().Stage)
	require.True(t, answers(stock))
}

// For all that the node knows, the chain made its next block at once. A slow machine only makes the state older.
func TestACutOffNodeServesNoStateThatMayBeOverThreeSecondsOld(t *testing.T) {
	for _, kind := range []string{"honest", stockDaemon} {
		t.Run(kind, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, follower := nodes[0], nodes[1]
			validator.kind, validator.config.Consensus.TimeoutCommit, follower.config.Consensus.TimeoutCommit = kind, 3*time.Second, 3*time.Second
			start(nodes...)
			follower.awaitReady(3)
			next := follower.status().Height + 1
			follower.await("answer at the next block", func() bool { return follower.status().Height >= next && follower.answersAsLatest() })
			validator.kill()
			time.Sleep(3500 * time.Millisecond)
			require.False(t, follower.answersAsLatest())
		})
	}
}

// Its one peer is no further on than it is, so nobody claims that it is behind.
func TestAValidatorCutOffWithItsSentryLearnsThatFromItsRPCServers(t *testing.T) {
	nodes := newNetwork(t, 4, 2)
	witness, shielded, sentry, bridge := nodes[0], nodes[3], nodes[4], nodes[5]
	for p, peer := range map[*process]*process{witness: nodes[1], nodes[1]: nodes[2], nodes[2]: witness, bridge: witness, sentry: bridge, shielded: sentry} {
		p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", peer.id, peer.config.P2P.ListenAddress)
	}
	start(nodes...)
	shielded.awaitReady(3)
	shielded.await("be free to sign", func() bool { return shielded.status().Signing.Cause == "" })

	bridge.signal(syscall.SIGSTOP)
	shielded.await("refuse", func() bool { return shielded.status().Stage == nodestatus.CatchingUp })
	bridge.signal(syscall.SIGCONT)
	shielded.awaitReady(witness.status().Height)
}

// A node and its sentry lose the chain. Their RPC server is out of reach too, but only for the first 25 s.
func TestANodeCutOffWithItsSentryAsksItsRPCServersForAsLongAsItsBlockIsOld(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	validator, bridge, sentry, shielded := nodes[0], nodes[1], nodes[2], nodes[3]
	for p, peer := range map[*process]*process{validator: bridge, bridge: validator, sentry: bridge, shielded: sentry} {
		p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", peer.id, peer.config.P2P.ListenAddress)
	}
	var down atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: validator.rpc})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "out of reach", http.StatusBadGateway)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	shielded.config.StateSync.RPCServers = []string{server.URL, server.URL}
	validator.config.Consensus.TimeoutCommit *= 4
	start(nodes...)
	shielded.awaitReady(3)
	shielded.await("be free to sign", func() bool { return shielded.status().Signing.Cause == "" })

	down.Store(true)
	bridge.signal(syscall.SIGSTOP)
	time.Sleep(25 * time.Second)
	down.Store(false)
	for end := time.Now().Add(40 * time.Second); shielded.status().Stage != nodestatus.CatchingUp && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	reply, err := shielded.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
	if err == nil {
		require.Failf(t, "stale state is served as current", "it answers from height %d, and the chain is at %d", reply.Response.Height, validator.status().Height)
	}
}

// Its RPC server proves that it is far behind, so it starts again to fetch blocks in bulk.
func TestAStandardNodeThatIsCutOffAndRestartsItselfPassesOnWhatItAccepted(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, bridge, entry, tx := nodes[0], nodes[1], nodes[2], payment(t, 1)
	validator.config.P2P.PersistentPeers = ""
	entry.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", bridge.id, bridge.config.P2P.ListenAddress)
	standard(entry)
	start(nodes...)
	entry.awaitReady(3)
	validator.signal(syscall.SIGSTOP) // so that the restart cannot come first
	bridge.kill()
	entry.leave(tx) // with no peer it gives no code 0
	validator.signal(syscall.SIGCONT)
	entry.awaitLog("Restarting")
	start(bridge)
	validator.awaitSaved(tx)
}

func (p *process) answersAsLatest() bool {
	reply, err := p.ABCIQuery(p.t.Context(), "/larkspur.records.v1.Query/Count", nil)
	return err == nil && reply.Response.IsOK()
}

// One of three may say that there is no quorum, but might be lying. Tools ask at the last height, and do so too when none is left to say anything.
func TestInAStallANodeNamesTheHeightToAskAtAndToolsAskThere(t *testing.T) {
	onBothKinds(t, 3, 1, answersInAStall)
}

func answersInAStall(t *testing.T, nodes []*process) {
	last, entry := nodes[2], nodes[3]
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 4 * time.Second // so that the two stop between blocks, and the third is locked on none
	}
	start(nodes...)
	entry.awaitReady(2)
	height := last.status().Height + 1
	last.await("commit a block", func() bool { return last.status().Height >= height })
	entry.await("have it vouched for", func() bool { return entry.status().Vouched >= height })
	nodes[0].kill()
	nodes[1].kill()
	time.Sleep(8 * time.Second) // until the last block is too old to go by
	chain, err := ibcclient.Dial(entry.chainID(), entry.rpc)
	require.NoError(t, err)
	refusesAllButTools := func() {
		entry.await("answer a tool", func() bool {
			status, err := types.NewQueryClient(chain).Status(t.Context(), &types.QueryStatusRequest{})
			return err == nil && status.Height >= height
		})
		_, err := entry.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		require.ErrorContains(t, err, nodestatus.MayHaveStalled(height))
	}
	entry.await("hear of the stall", func() bool { return entry.status().Stalled })
	refusesAllButTools()
	entry.stop()
	start(entry)
	entry.leave(payment(t, 1)) // though it has not been at the tip since its start

	last.kill()
	start(last) // it is a peer that has no later block, and cannot speak for its key
	entry.await("hear no more of it", func() bool { return !entry.status().Stalled })
	refusesAllButTools()
	for _, path := range []string{"/app/simulate", "//app/simulate", "/cosmos.tx.v1beta1.Service/Simulate"} {
		reply, err := entry.ABCIQueryWithOptions(t.Context(), path, []byte(payment(t, 1)), rpcclient.ABCIQueryOptions{Height: height})
		if err == nil {
			require.Contains(t, reply.Response.Log, "unknown", path)
		} else {
			require.ErrorContains(t, err, "catching up", "%s runs on the latest state, whatever height it names", path)
		}
	}
}

// No call of the guards passes its sentry, and its server's word that a third of the power has stayed is unsigned.
func TestAValidatorBehindAStockSentryResumesAfterALongAbsence(t *testing.T) {
	if knownbug.Open(t, "G67", "it waits for its operator") {
		return
	}
	nodes := newNetwork(t, 2, 1)
	stayed, away, sentry := nodes[0], nodes[1], nodes[2]
	sentry.kind = stockDaemon
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 3 * time.Second // so that one stops between blocks, when the other is locked on none
	}
	stayed.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
	away.config.P2P.PersistentPeers = stayed.config.P2P.PersistentPeers
	start(nodes...)
	away.awaitReady(3)
	height := away.status().Height + 1
	for _, p := range nodes[:2] {
		p.await("commit a block", func() bool { return p.status().Height >= height })
	}
	away.kill()
	stayed.await("vote at the next height", func() bool { // a vote from after the other's start would be evidence
		return privval.LoadFilePV(stayed.config.PrivValidatorKeyFile(), stayed.config.PrivValidatorStateFile()).LastSignState.Height > height
	})
	time.Sleep(time.Second) // for its prevote, if that was a proposal
	away.stayAway(10 * time.Minute)
	signed := away.lastSignBytes()
	start(away)
	away.await("sign or withhold", func() bool {
		return away.status().Signing.Cause == "long_absence" || !bytes.Equal(signed, away.lastSignBytes())
	})
	require.NotEqual(t, signed, away.lastSignBytes(), "it waits for its operator")
	away.awaitSignature(stayed)
}
