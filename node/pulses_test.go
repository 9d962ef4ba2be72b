package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	entry.await("answer", entry.answersAsLatest)
}
