package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// Every node is wary for a minute after a handoff, and an old validator for ten.
func TestRestartedOldValidatorsGiveNoCodeZeroByThemselves(t *testing.T) {
	t.Parallel()
	for name, keepBlocks := range map[string]int{"with every block": 0, "with the handoff pruned": 1} {
		t.Run(name, func(t *testing.T) { restartOldValidators(t, keepBlocks) })
	}
}

func restartOldValidators(t *testing.T, keepBlocks int) {
	nodes := newNetwork(t, 2, 3)
	old, other, heir, entry := nodes[0], nodes[1], nodes[2], nodes[3]
	beginWithAPlan(t, nodes, 2, []types.ListedValidator{heir.listing(1)}, types.Rules{})
	standard(nodes...)
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = time.Second
	}
	old.keepBlocks, other.keepBlocks = keepBlocks, keepBlocks
	old.listOnly(other, heir)
	other.listOnly(old, heir)
	start(nodes...)
	old.await("be told that it may leave", func() bool { return old.status().MayLeave })
	time.Sleep(time.Minute)
	for _, p := range []*process{old, other} {
		p.kill()
		start(p)
	}
	for _, p := range []*process{old, other} {
		p.awaitReady(heir.status().Height + 3)
	}
	stall(heir, entry, nil, old)
	entry.submit(payment(t, 1)) // by a receipt from another that was never a validator
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := old.BroadcastTxSync(brief, payment(t, 2))
	require.Error(t, err)
}
