package changeover_test

import (
	"testing"
	"time"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// shedSoon is for tests of what follows a shedding.
var shedSoon = types.Rules{ShedAfter: 10 * time.Second}

// shedTheSilent are the default rules of 0.3.0.
var shedTheSilent = types.Rules{ShedAfter: 10 * time.Minute}

// shedding is a chain with a pending plan that has shed one validator.
func shedding(t *testing.T, old powers, dead string) *providerStore {
	h := newChain(t, old).connectProvider()
	slashing, err := h.app.SlashingKeeper.GetParams(h.state())
	require.NoError(t, err)
	slashing.SignedBlocksWindow = 10_000 // as on real chains, so that jail does not come to the rescue
	require.NoError(t, h.app.SlashingKeeper.SetParams(h.state(), slashing))
	h.do(plan(t, terms("0"), shedSoon))
	h.block()
	h.down[dead] = true
	h.blocks(14)
	require.Equal(t, []string{consAddress(dead).String()}, h.status().Shed)
	return h
}

func (c *chain) grantee(to string, power int64) {
	c.send(stakingtypes.NewMsgDelegate(account("user").String(), operator(to).String(), stake(power)))
}

func (c *chain) replan() {
	c.do(&types.MsgCancel{Authority: governance})
	c.do(plan(c, terms("0"), shedSoon))
}

func (c *chain) isActive(name string) bool {
	return c.sets[c.height+2].HasAddress(consAddress(name))
}

func TestOnlyAHeartbeatSeatsAShedValidatorAgain(t *testing.T) {
	for name, disturb := range map[string]func(*providerStore){
		"a plan made again": func(h *providerStore) { h.replan() },
		"a plan that sheds nobody": func(h *providerStore) {
			h.do(&types.MsgCancel{Authority: governance})
			h.do(plan(h, terms("0"), types.Rules{ShedCap: types.Fraction{Denominator: 1}}))
		},
		"a delegation": func(h *providerStore) { h.grantee("old1", 4) },
		"a delegation after a cancellation": func(h *providerStore) {
			h.do(&types.MsgCancel{Authority: governance})
			h.grantee("old1", 600)
		},
		"a time out of the staking set": func(h *providerStore) {
			require.NoError(h, h.app.StakingKeeper.Jail(h.state(), consAddress("old1")))
			h.blocks(3)
			require.NoError(h, h.app.StakingKeeper.Unjail(h.state(), consAddress("old1")))
		},
		"an export": func(h *providerStore) { h.restartFromExport() },
	} {
		t.Run(name, func(t *testing.T) {
			h := shedding(t, oldSet, "old1")
			shedFrom := h.height + 2
			disturb(h)
			h.blocks(5)
			for height, set := range h.sets {
				require.False(t, height >= shedFrom && set.HasAddress(consAddress("old1")), "active at %d", height)
			}
			require.Equal(t, []string{consAddress("old1").String()}, h.status().Shed)

			delete(h.down, "old1")
			h.beating["old1"] = true
			h.block()
			require.True(t, h.isActive("old1"))
			require.Empty(t, h.status().Shed)
		})
	}
}

// A swap applies the source's exact set, so it is the gate that keeps the dead from stalling it.
func TestASwapCountsAShedMemberOfTheNewSetAsAbsent(t *testing.T) {
	grown := powers{"old1": 36, "old2": 25, "old3": 25, "old4": 20}
	for name, prepare := range map[string]func(*providerStore) types.Terms{
		"staking": func(h *providerStore) types.Terms { h.grantee("old1", 6); return &types.StakingTerms{} },
		"list":    func(*providerStore) types.Terms { return listOf(grown) },
		"provider": func(h *providerStore) types.Terms {
			h.proveSet("0", grown)
			pending := h.status().Changeover.Plan
			require.NoError(t, pending.UnpackInterfaces(h.app.Codec))
			return must(pending.Terms())
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := shedding(t, oldSet, "old1")
			next := prepare(h)
			h.do(&types.MsgCancel{Authority: governance})
			h.do(plan(t, next, types.Rules{Patience: 1}))
			h.startBeating(powers{"old2": 25, "old3": 25, "old4": 20})
			h.blocks(30)
			require.Equal(t, types.PhaseAwaitingReadiness, h.phase())
			require.False(t, h.isActive("old1"))

			delete(h.down, "old1")
			h.beating["old1"] = true
			h.until(types.PhaseSwitched)
			h.requireActive(grown)
		})
	}
}

func TestPlanningAgainDoesNotAddToWhatMayBeShed(t *testing.T) {
	h := shedding(t, oldSet, "old1")
	h.down["old4"] = true
	for range 2 {
		h.replan()
		h.blocks(14)
		require.EqualValues(t, 100/3, h.status().Changeover.ShedAllowance)
		h.requireActive(powers{"old2": 25, "old3": 25, "old4": 20})
	}
}

// With 30 shed, and 20 of the other 70 dead, 5 more behind the dead one would stall the chain.
func TestADelegationToASilentValidatorIsHeldWhileOthersAreShed(t *testing.T) {
	h := shedding(t, oldSet, "old1")
	h.do(&types.MsgCancel{Authority: governance})
	h.down["old4"] = true
	h.blocks(3)
	h.grantee("old4", 5)
	h.blocks(5)
	h.requireActive(powers{"old2": 25, "old3": 25, "old4": 20})

	delete(h.down, "old4")
	h.blocks(2)
	h.requireActive(powers{"old2": 25, "old3": 25, "old4": 25})
}

// A validator from before the chain left staking is still bonded, and its node is gone. Every rule has its default.
func TestOneCoinDoesNotStallAChainThatHasJustReturnedToStaking(t *testing.T) {
	for name, to := range map[string]string{"control: it goes to a live validator": "old1", "it goes to the one that is gone": "gone"} {
		t.Run(name, func(t *testing.T) {
			ready := powers{"old1": 23, "old2": 22, "old3": 22}
			c := newChain(t, powers{"old1": 23, "old2": 22, "old3": 22, "gone": 33})
			c.handOver(listOf(listedSet), listedSet)
			c.down["gone"] = true
			c.do(plan(t, &types.StakingTerms{}, types.Rules{}))
			c.block()
			c.startBeating(ready)
			c.until(types.PhaseSwitched)
			c.blocks(3)

			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator(to).String(), stake(1)))
			c.blocks(3 * downtimeWindow) // the grace keeps it from being jailed, for as long as the update is held
			c.now = c.now.Add(time.Hour)
			c.blocks(3 * downtimeWindow)
			require.False(t, c.isActive("gone"))
		})
	}
}

func TestASilenceIsReportedBeforeAnyPlanAndShedsNobody(t *testing.T) {
	c := newChain(t, oldSet)
	silent := func() (addresses []string) {
		for _, m := range c.status().Active {
			if m.SilentSince > 0 {
				addresses = append(addresses, m.Address)
			}
		}
		return addresses
	}
	slashing, err := c.app.SlashingKeeper.GetParams(c.state())
	require.NoError(t, err)
	slashing.SignedBlocksWindow = 10_000
	require.NoError(t, c.app.SlashingKeeper.SetParams(c.state(), slashing))

	c.down["old1"] = true
	c.blocks(20)
	require.Equal(t, []string{consAddress("old1").String()}, silent())
	c.requireActive(oldSet)

	delete(c.down, "old1")
	c.blocks(2)
	require.Empty(t, silent())
}

// Whoever leaves, and in whatever order, a third of the seats must be two ninths of the stake.
func TestStakeThatLeavesMakesNoRoomUnderTheShedCap(t *testing.T) {
	stakes := powers{"a": 320, "b": 320, "c": 110, "d": 110, "e": 100, "f": 40}
	begin := func(t *testing.T) (*providerStore, func(string)) {
		h := shedding(t, stakes, "a")
		return h, func(name string) {
			h.do(stakingtypes.NewMsgUndelegate(account(name).String(), operator(name).String(), stake(stakes[name])))
			h.blocks(3)
		}
	}
	t.Run("that of the shed", func(t *testing.T) {
		h, withdraw := begin(t)
		withdraw("a")
		withdraw("b")
		for _, name := range []string{"c", "f"} {
			h.down[name] = true
			h.blocks(16)
		}
		h.requireActive(powers{"d": 110, "e": 100, "f": 40})
	})
	t.Run("that of the seated", func(t *testing.T) {
		h, withdraw := begin(t)
		withdraw("b")
		seats := powers{"a": 320 - 680/3, "c": 110, "d": 110, "e": 100, "f": 40}
		h.requireActive(seats)

		slashing := must(h.app.SlashingKeeper.GetParams(h.state()))
		slashing.SignedBlocksWindow = downtimeWindow
		require.NoError(t, h.app.SlashingKeeper.SetParams(h.state(), slashing))
		earned := h.rewards("a")
		h.blocks(2 * downtimeWindow)
		require.False(t, h.validator("a").Jailed)
		require.Equal(t, earned, h.rewards("a"))

		h.replan()
		h.block()
		require.EqualValues(t, 680/3, h.status().Changeover.ShedAllowance)
		h.restartFromExport()
		h.requireSet(h.height+1, seats)
		h.blocks(5)
		h.requireActive(seats)

		delete(h.down, "a")
		h.beating["a"], seats["a"] = true, 320
		h.blocks(2)
		h.requireActive(seats)
	})
}

// Two quorums share a third of the seats, so whoever has that many can fork the chain.
func TestUnderAThirdOfTheStakeNeverHasAThirdOfTheSeats(t *testing.T) {
	stakes := powers{"gone": 33, "dishonest": 23, "a": 22, "b": 22}
	requireNoFork := func(c *chain) {
		c.runFor(11 * time.Minute)
		require.Less(c, int64(3*23), c.sets[c.height+2].TotalVotingPower(), "23% of the stake can fork the chain")
	}
	t.Run("a third is silent", func(t *testing.T) {
		c := afterStops(t, stakes)
		c.down["gone"] = true
		requireNoFork(c)
	})
	t.Run("a third has left on its notice", func(t *testing.T) {
		if knownbug.Open(t, "N5", "23% of the stake can fork the chain") {
			return
		}
		requireNoFork(afterStops(t, stakes, "gone"))
	})
}

// Six of ten crash, which is more than any shed_cap allows for.
func TestByDefaultTheChainsOwnJailingRemovesThoseWhoCrash(t *testing.T) {
	old := powers{}
	for _, name := range "abcdefghij" {
		old[string(name)] = 10
	}
	c := newChain(t, old)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	for _, crashed := range []string{"abc", "de", "f"} {
		for _, name := range crashed {
			c.down[string(name)] = true
			delete(old, string(name))
		}
		c.blocks(downtimeWindow + 5)
		c.requireActive(old)
	}
	require.Zero(t, c.countEvents("changeover.v1.EventShed"))
	c.complete(listedSet)
}
