package changeover_test

import (
	"encoding/json"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/x/changeover/types"
)

func TestAnExportOfAStateThatIsNotYetMigratedIsMigratedAtItsImport(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, listOf(listedSet), shedSoon))
	c.block()
	c.asOfVersion1()
	require.Equal(t, 10*time.Minute, c.reborn(c.height+1).status().Changeover.Plan.Rules.ShedAfter)
}

// An export keeps the time at which the chain first began.
func TestARestartFromAnExportDoesNotShortenTheWaitForAbsentProposers(t *testing.T) {
	all, present, absent := neighbours(16, 0, 5)
	c := newChain(t, largeOldSet)
	began := c.now
	c.planWithout(listOf(all), present, absent)
	next := startChain(t, must(json.Marshal(must(c.app.Modules.ExportGenesis(c.state(), c.app.Codec)))), c.state().ConsensusParams(), c.height+1, began)
	next.block()
	next.now, next.down = c.now, c.down
	next.startBeating(present)
	next.blocks(40)
	require.Equal(t, types.PhaseAwaitingReadiness, next.phase())
	next.runFor(10 * time.Minute)
	next.until(types.PhaseSwitched)
}

func TestARestartFromAnExportOfLPaysTheBonus(t *testing.T) {
	if knownbug.Open(t, "M35", "the bonus is dropped") {
		return
	}
	h, msg := newChain(t, oldSet).connectProvider(), plan(t, listOf(listedSet), types.Rules{})
	msg.Plan.HandoffBonus = sdk.NewCoins(stake(10_000))
	h.do(distrtypes.NewMsgFundCommunityPool(msg.Plan.HandoffBonus, account("user").String()))
	h.do(msg)
	h.startBeating(listedSet)
	h.until(types.PhaseCommitted)
	h.block() // L
	h.restartFromExport()
	h.blocks(3)
	require.True(t, h.rewards("old1").TruncateInt().GTE(stake(3000).Amount), "the bonus is dropped")
}

func TestARestartFromAnExportRemembersTheReportThatIsTravelling(t *testing.T) {
	if knownbug.Open(t, "M37", "the report is sent again") {
		return
	}
	h := twoReported(t)
	h.restartFromExport()
	h.blocks(3)
	require.EqualValues(t, 1, h.reportsSent(), "the report is sent again, behind one that nobody can rebuild")
}
