package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// The sentry sends each transaction once, and in the stall the validators have room for few of them.
func TestWhatFullValidatorsDroppedComesAgainFromTheirUnmodifiedSentry(t *testing.T) {
	behindBothMempools(t, 2, 2, func(t *testing.T, nodes []*process) {
		staying, other, sentry, entry := nodes[0], nodes[1], nodes[2], nodes[3]
		sentry.kind = stockDaemon
		for _, p := range []*process{staying, other} {
			p.config.Mempool.Size = 10
			p.listOnly(staying, other, sentry)
		}
		entry.listOnly(sentry)
		start(nodes...)
		stall(other, entry)
		var txs cmttypes.Txs
		for account := range uint64(30) {
			txs = append(txs, payment(t, 1+account))
			entry.leave(txs[account])
		}
		sentry.awaitHolding(txs...)
		start(other)
		staying.awaitAllSaved(txs)
	})
}

// What fills the sentry is too cheap for the validator, so no block makes room there.
func TestAHeartbeatGetsPastAnUnmodifiedSentryWhoseMempoolStaysFull(t *testing.T) {
	if knownbug.Open(t, "V106", "no heartbeat reaches a block") {
		return
	}
	nodes := newNetwork(t, 1, 2)
	old, sentry, heir := nodes[0], nodes[1], nodes[2]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{heir.listing(1), nobody(1)}, types.Rules{})
	standard(old, heir)
	old.gasPrice, sentry.kind, sentry.config.Mempool.Size = "1ulark", stockDaemon, 3
	old.config.Consensus.TimeoutCommit = 500 * time.Millisecond // a sentry that is short of CPU must keep up, or the heir sends nothing
	old.listOnly(sentry)
	heir.listOnly(sentry)
	start(old, sentry)
	cheap := cmttypes.Txs{payment(t, 1), payment(t, 2), payment(t, 3)}
	sentry.await("fill up", func() bool {
		for _, tx := range cheap {
			_, _ = sentry.BroadcastTxSync(t.Context(), tx)
		}
		// A count would not do: the validator's claim to its lease waits there too, and then leaves its place free.
		waiting, err := sentry.UnconfirmedTxs(t.Context(), nil)
		return err == nil && !slices.ContainsFunc(cheap, func(tx cmttypes.Tx) bool { return cmttypes.Txs(waiting.Txs).Index(tx) < 0 })
	})
	start(heir)
	var status nodestatus.Status
	heir.await("know what becomes of its heartbeats", func() bool {
		status = heir.status()
		return status.Stage == nodestatus.Ready && heir.logLines("The chain counts") != "" || strings.Contains(status.Uncounted, "none reaches a block")
	})
	require.Empty(t, status.Uncounted, "no heartbeat reaches a block")
}
