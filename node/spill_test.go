package node_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/x/changeover/types"
)

// So it is when old validators and their sentries leave at once. The stall keeps the mempool of the one that stays full.
func TestCodeZeroOutlivesItsHoldersAndTheirUnmodifiedSentry(t *testing.T) {
	behindBothMempools(t, 2, 3, func(t *testing.T, nodes []*process) {
		staying, other, sentry, entry, peer := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		sentry.kind, staying.config.Mempool.Size = stockDaemon, 10
		for _, p := range []*process{staying, other} {
			p.listOnly(staying, other, sentry)
		}
		entry.listOnly(sentry, peer)
		peer.listOnly(sentry, entry)
		start(nodes...)
		proposers := map[string]bool{}
		for sequence := uint64(0); len(proposers) < 2; sequence++ { // from which the entry learns the price
			tx := larkspurtest.Payment(t, people, 90, 0, sequence)
			entry.submit(tx)
			header, err := entry.Header(t.Context(), new(entry.awaitSaved(tx)))
			require.NoError(t, err)
			proposers[header.Header.ProposerAddress.String()] = true
		}
		other.kill()
		var accepted cmttypes.Txs
		for account := range uint64(30) {
			accepted = append(accepted, larkspurtest.Payment(t, people, 1+account, 0, 0))
			entry.submit(accepted[account])
		}
		staying.await("have them all", func() bool {
			stored, _ := os.ReadFile(staying.path("data", "accepted-txs"))
			held, err := staying.UnconfirmedTxs(t.Context(), nil)
			return err == nil && !slices.ContainsFunc(accepted, func(tx cmttypes.Tx) bool {
				return !bytes.Contains(stored, tx) && cmttypes.Txs(held.Txs).Index(tx) < 0
			})
		})
		for _, p := range []*process{entry, peer, sentry} {
			p.kill()
		}
		start(other)
		staying.awaitAllSaved(accepted)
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
