package changeover_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// fromRelease4 opens a disk that 0.4.0 wrote, and has this release make its next block, with an upgrade's handler and without.
// A disk that testdata lacks is made anew: to do that, run this file and family_test.go in a checkout of that release.
func fromRelease4(t *testing.T, name string, write func() *chain, check func(*testing.T, *chain)) {
	path := filepath.Join("testdata", "0.4.0", name+".gob.gz")
	if _, absent := os.Stat(path); absent != nil {
		c := write()
		require.NoError(t, c.app.CommitMultiStore().(interface{ PruneStores(int64) error }).PruneStores(c.height-1))
		c.park(path, c.status())
	}
	for _, handler := range []string{"", "v0.3.0"} { // which has the same handler as any other
		t.Run("handler="+handler, func(t *testing.T) {
			c, was := unpark(t, path)
			require.Equal(t, sdk.Uint64ToBigEndian(4), c.moduleStore().Get(versionKey))
			status := c.status()
			require.Equal(t, was.Changeover, c.app.Codec.MustMarshal(&status.Changeover))
			if handler != "" {
				require.NoError(t, c.app.UpgradeKeeper.ScheduleUpgrade(c.state(), upgradetypes.Plan{Name: handler, Height: c.height + 1}))
			}
			check(t, c)
			require.Equal(t, sdk.Uint64ToBigEndian(types.ConsensusVersion), c.moduleStore().Get(versionKey))
		})
	}
}

func TestAPlanOfRelease4CompletesWithoutTheKeyThatStakingHadConvicted(t *testing.T) {
	fromRelease4(t, "pending", func() *chain {
		c := newChain(t, oldSet)
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, c.height, c.now)
		c.do(plan(t, listOf(listedSet.and("old4")), types.Rules{}))
		c.beating["listed1"] = true
		c.blocks(4)
		return c
	}, func(t *testing.T, c *chain) {
		was := c.status()
		c.block()
		require.Equal(t, was.Changeover, c.status().Changeover)
		require.Equal(t, was.Gate.ReadyPower, c.status().Gate.ReadyPower)
		c.complete(listedSet)
	})
}

func TestAnOverlapOfRelease4GoesOnAndIsPaidAndPunishedByItsOwnSource(t *testing.T) {
	next := powers{"new1": 10, "new2": 10, "new3": 10, "new4": 10, "new5": 10, "large": 50}
	fromRelease4(t, "overlap", func() *chain {
		c := onAList(t, oldSet)
		c.do(plan(t, paidList(next), withOverlap))
		c.startBeating(next)
		c.block()
		c.until(types.PhaseSwitched)
		c.blocks(2)
		c.rotateListed("new1", "new1", "fresh")
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "new1", 10*scaleOf100, c.height-2, c.now)
		c.do(c.resignation("large"))
		c.down["new2"], c.down["new3"] = true, true // so that has to wait
		c.blocks(4)
		return c
	}, func(t *testing.T, c *chain) {
		c.down["new2"], c.down["new3"] = true, true
		seated, paid := c.sets[c.height].Hash(), c.balance(account("old1"))
		c.blocks(len(oldSet))
		require.Equal(t, seated, c.sets[c.height+2].Hash())
		require.True(t, c.sets[c.height].HasAddress(consAddress("large")))
		require.False(t, c.sets[c.height].HasAddress(consAddress("fresh")), "its former key has signed twice")
		require.Greater(t, c.balance(account("old1")), paid)

		clear(c.down)
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 1, c.height, c.now)
		c.blocks(5)
		rest := next.without("new1", "large")
		c.requireActive(rest.beside(10*scaleOf100, oldSet.without("old1")))
		require.Equal(t, stake(30).Amount, c.validator("old1").Tokens)
		c.now = c.now.Add(time.Hour)
		c.block()
		c.requireActive(rest)
	})
}

func TestAProvidersCountOfRelease4GoesOn(t *testing.T) {
	next := powers{"new1": 50, "new2": 40, "old4": 10}
	fromRelease4(t, "provider", func() *chain {
		h := switched(t, next)
		h.blocks(downtimeWindow)
		h.down["old4"] = true
		h.blocks(downtimeWindow/2 - 1)
		return h.chain
	}, func(t *testing.T, c *chain) {
		want := c.askSigningInfo("old4")
		c.down["old4"] = true
		c.block()
		want.IndexOffset, want.MissedBlocksCounter = want.IndexOffset+1, downtimeWindow/2
		require.Equal(t, want, c.askSigningInfo("old4"))
		require.Zero(t, must(c.app.SlashingKeeper.GetValidatorSigningInfo(c.state(), consAddress("old4"))).MissedBlocksCounter, "staking must not punish those")
		require.Zero(t, c.countEvents("consumer_slash_request"))
		c.block()
		require.Equal(t, 1, c.countEvents("consumer_slash_request"))
		c.handOver(listOf(listedSet), listedSet)
	})
}
