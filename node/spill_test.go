package node_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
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
