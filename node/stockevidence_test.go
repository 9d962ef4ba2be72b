package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// joinStockNode starts two stock validators, and then a stock node that has no header from before height 10.
func joinStockNode(nodes []*process) (witness, offender, joiner *process) {
	witness, offender, joiner = nodes[0], nodes[1], nodes[2]
	stockStart(nodes...)
	witness.config.Consensus.TimeoutCommit, witness.snapshotEvery = 500*time.Millisecond, 10
	offender.config.Consensus.TimeoutCommit = 500 * time.Millisecond
	start(witness, offender)
	witness.awaitHeight(13)
	joiner.trust(witness)
	joiner.config.StateSync.DiscoveryTime = 5 * time.Second
	start(joiner)
	return witness, offender, joiner
}

func (p *process) hasConvicted(offender *process) bool {
	var answer types.QueryFormerSignersResponse
	reply, err := p.ABCIQuery(p.t.Context(), "/changeover.v1.Query/FormerSigners", nil)
	return err == nil && answer.Unmarshal(reply.Response.Value) == nil &&
		slices.ContainsFunc(answer.Convicted, func(address []byte) bool { return slices.Equal(address, offender.consAddress()) })
}

func TestAStockSetWithNoHistoryPunishesAnOldValidator(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	beginWithAPlan(t, nodes, 2, []types.ListedValidator{nodes[2].listing(10)}, types.Rules{})
	witness, offender, heir := joinStockNode(nodes)
	evidence := offender.doubleVote(5)
	heir.awaitHeight(witness.awaitSwitch() + 2)
	witness.kill()
	offender.kill()

	_, err := heir.BroadcastEvidence(t.Context(), evidence)
	require.ErrorContains(t, err, "don't have header")
	heir.await("convict the offender", func() bool { return heir.hasConvicted(offender) })
}

func TestAStockNodeOutlivesEvidenceFromBeforeItJoined(t *testing.T) {
	if knownbug.Open(t, "B25", "don't have header #2") {
		return
	}
	witness, offender, joiner := joinStockNode(newNetwork(t, 2, 1))
	joiner.awaitHeight(witness.height())
	_, err := witness.BroadcastEvidence(t.Context(), offender.doubleVote(2))
	require.NoError(t, err)
	witness.await("convict the offender", func() bool { return witness.hasConvicted(offender) })
	past := witness.height()
	joiner.await("pass the evidence", func() bool {
		require.Empty(t, joiner.logLines("CONSENSUS FAILURE", "don't have header"))
		return joiner.height() >= past
	})
}
