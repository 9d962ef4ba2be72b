package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

// Fifteen turns that each waited for the proposer would outlast the test's patience, and so would one that waited out the precommits.
func TestAPausedValidatorCostsNoTimeoutAndGetsItsTurnsBack(t *testing.T) {
	onBothKinds(t, 4, 0, func(t *testing.T, nodes []*process) {
		paused, witness := nodes[3], nodes[0]
		for _, p := range nodes {
			timers := p.config.Consensus
			timers.TimeoutPropose, timers.TimeoutPrecommit = 20*time.Second, time.Hour
		}
		start(nodes...)
		for _, p := range nodes {
			p.awaitReady(20)
		}
		paused.signal(syscall.SIGSTOP)
		witness.awaitReady(witness.status().Height + 60)
		paused.signal(syscall.SIGCONT)

		own, err := paused.Status(t.Context())
		require.NoError(t, err)
		back := witness.status().Height
		witness.await("commit a block that the other proposed", func() bool {
			last, err := witness.Header(t.Context(), nil)
			return err == nil && last.Header.Height > back && last.Header.ProposerAddress.String() == own.ValidatorInfo.Address.String()
		})
	})
}

// Two of seven are paused just before their turns, so each round needs all the rest. One of those lists no peer: it sends no steady pulses, and
// misses none. It would wait an hour for the two, while the others give up on them.
func TestDeadProposersInARowCostARoundEachThoughOpinionsAreSplit(t *testing.T) {
	onBothKinds(t, 7, 0, func(t *testing.T, nodes []*process) {
		address := func(p *process) []byte {
			return privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").GetAddress()
		}
		slices.SortFunc(nodes, func(a, b *process) int { return bytes.Compare(address(a), address(b)) }) // equals propose in this order
		witness, dead, patient, turns := nodes[0], nodes[1:3], nodes[5], int64(len(nodes))
		for _, p := range nodes {
			timers := p.config.Consensus
			timers.TimeoutCommit, timers.TimeoutPropose, timers.TimeoutPrevote, timers.TimeoutPrecommit = time.Second, 20*time.Second, time.Hour, time.Hour
		}
		patient.config.P2P.PersistentPeers, patient.config.Consensus.TimeoutPropose = "", time.Hour
		instruments := witness.config.Instrumentation
		instruments.Prometheus, instruments.PrometheusListenAddr = true, testport.Reserve(t)
		start(nodes...)
		for _, p := range nodes {
			p.awaitReady(turns)
			p.await("be free to sign", func() bool { return p.status().Signing.Cause == "" })
		}
		last := (witness.status().Height/turns+1)*turns + 1 // the witness's turn
		witness.awaitReady(last)
		for _, p := range dead {
			p.signal(syscall.SIGSTOP)
		}
		paused := witness.status().Height
		witness.awaitReady(paused + turns + 3)

		for height := paused + 2; height <= paused+turns+2; height++ { // the first may have been proposed already
			var lost int32
			for slices.Contains(dead, nodes[(height-1+int64(lost))%turns]) {
				lost++
			}
			signed, err := witness.Commit(t.Context(), &height)
			require.NoError(t, err)
			require.Equal(t, lost, signed.Commit.Round, "height %d", height)
			require.EqualValues(t, address(nodes[(height-1+int64(lost))%turns]), signed.ProposerAddress, "height %d", height)
		}

		require.Contains(t, witness.logLines("A round decided no block"), fmt.Sprintf("%X", address(dead[0])))
		reply, err := http.Get("http://" + instruments.PrometheusListenAddr + "/metrics") //nolint:noctx // the node is ours
		require.NoError(t, err)
		defer reply.Body.Close()
		figures, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.Regexp(t, `changeover_node_lost_rounds_total\{.*reason="\w+"\} [1-9]`, string(figures))
	})
}

// Its node signs them with a key that the signer has named.
func TestARemoteSignersPulsesAreHeeded(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	other, remote, entry := nodes[0], nodes[1], nodes[2]
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 3 * time.Second // so that the other stops between blocks
	}
	defer remote.signRemotely()()
	start(nodes...)
	entry.awaitReady(3)
	height := remote.status().Height + 1
	entry.await("have the next block vouched for", func() bool { return entry.status().Vouched >= height })
	other.kill()
	entry.stop()
	start(entry) // so it has no recent block to go by
	entry.await("hear of the stall", func() bool { return entry.status().Stalled })
}
