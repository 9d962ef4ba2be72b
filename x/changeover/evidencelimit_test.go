package changeover_test

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// evidenceBytes is what CometBFT allows in the next block.
func (c *chain) evidenceBytes() int64 { return c.state().ConsensusParams().Evidence.MaxBytes }

func (c *chain) arm() {
	c.do(plan(c, listOf(listedSet), types.Rules{}))
	c.startBeating(listedSet)
	c.until(types.PhaseArmed)
}

func TestNoBlockHasEvidenceFromTheArmingUntilTheNewSetSigns(t *testing.T) {
	c := newChain(t, oldSet)
	own := c.evidenceBytes()
	for c.arm(); c.height < c.status().Changeover.HandoffHeight; c.block() {
		require.Zero(t, c.evidenceBytes(), "block %d", c.height+1)
	}
	c.requireSet(c.height+1, listedSet)
	require.Equal(t, own, c.evidenceBytes())
}

func TestACancelledPlanLetsEvidenceInAgain(t *testing.T) {
	c := newChain(t, oldSet)
	own := c.evidenceBytes()
	c.arm()
	require.Zero(t, c.evidenceBytes())
	c.do(&types.MsgCancel{Authority: governance})
	c.block()
	require.Equal(t, own, c.evidenceBytes())
}

func TestRepeatedEvidenceNarrowsBlocksForAWhile(t *testing.T) {
	c := newChain(t, oldSet)
	own, repeat := c.evidenceBytes(), func(times int) {
		for range times {
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, 2, c.now)
		}
		c.block()
	}
	repeat(4)
	require.Equal(t, own, c.evidenceBytes(), "a failover leaves a few pieces")
	repeat(100)
	require.EqualValues(t, 64<<10, c.evidenceBytes())
	c.requireSlashed("old4", 20)

	c.report(doubleVote("old3", 2)) // which need not wait behind the heap
	c.block()
	c.requireSlashed("old3", 25)

	c.enact(c.limits(-1, 2*own, -1))
	require.EqualValues(t, 64<<10, c.evidenceBytes())
	c.blocks(1000)
	require.Equal(t, 2*own, c.evidenceBytes())
}

func TestARestartFromAnExportKeepsTheLimitAndTheLastBlocksReport(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	own := h.evidenceBytes()
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	h.report(doubleVote("old4", 2))
	require.Zero(t, h.evidenceBytes())
	clear(h.beating)
	h.restartFromExport()
	h.requireSlashed("old4", 20)
	require.ErrorContains(t, h.try(doubleVote("old3", 2)), "no block 2")

	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	require.Equal(t, own, h.evidenceBytes())
}
