package changeover_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/provider/ccv"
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
	require.Equal(t, 1, h.countEvents("changeover.v1.EventBonusPaid"))
}

func TestARestartFromAnExportRemembersTheReportThatIsTravelling(t *testing.T) {
	h := twoReported(t)
	h.collectFees(stake(4))
	h.blocks(20)
	announced := func() (packets []string) {
		for _, event := range h.events {
			if event.Type == channeltypes.EventTypeSendPacket {
				packets = append(packets, event.String())
			}
		}
		return packets
	}
	before := announced()
	require.Contains(t, fmt.Sprint(before), `value:"transfer"`)
	for range 2 {
		h.restartFromExport()
		h.blocks(3)
		require.EqualValues(t, 1, h.reportsSent(), "the report is sent again, behind one that nobody can rebuild")
		require.ElementsMatch(t, before, announced())
	}
	h.do(h.acknowledge(result(ccv.Handled)))
	h.block()
	require.EqualValues(t, 2, h.reportsSent())
}

func TestAnExportHasTheSetThatTheHeaderNamesThoughStakeMovedBesideEarlySeats(t *testing.T) {
	all, present, absent := neighbours(16, 0, 5)
	begin := func() *providerStore {
		h := &providerStore{chain: newChain(t, largeOldSet)}
		h.planWithout(listOf(all), present, absent)
		return h
	}
	trial, h := begin(), begin()
	trial.untilEarlySeats()
	h.blocks(int(trial.height - h.height - 1))
	h.grantee("old1", 1)
	require.Len(t, h.sets[h.height+2].Validators, len(largeOldSet)+3)
	h.restartFromExport()
}

func TestAnExportOfLHasThoseWhoArePassedOverThoughStakeMovedInIt(t *testing.T) {
	all, present, absent := neighbours(16, 3, 5)
	h := &providerStore{chain: newChain(t, all)}
	h.handOver(listOf(listedSet), listedSet)
	h.planWithout(&types.StakingTerms{}, present, absent)
	h.until(types.PhaseCommitted)
	h.grantee(slices.Sorted(maps.Keys(present))[0], 1)
	h.requireActive(present)
	h.restartFromExport()
}
