package changeover_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

var largeOldSet = powers{"old1": 300, "old2": 250, "old3": 250, "old4": 200}

// neighbours makes a set of one power, and splits off so many of it from a place in the order of addresses.
func neighbours(size, from, count int) (all, present, absent powers) {
	all, absent = powers{}, powers{}
	for i := range size {
		all[fmt.Sprint("new", i)] = 10
	}
	present = maps.Clone(all)
	for _, name := range slices.SortedFunc(maps.Keys(all), func(a, b string) int { return bytes.Compare(consAddress(a), consAddress(b)) })[from : from+count] {
		absent[name] = 10
		delete(present, name)
	}
	return all, present, absent
}

// planWithout has the chain wait out a shed_after of ten minutes for those who are absent.
func (c *chain) planWithout(terms types.Terms, present, absent powers) {
	c.do(plan(c, terms, types.Rules{Patience: 1, ShedAfter: shedTheSilent.ShedAfter}))
	for name := range absent {
		c.down[name] = true
	}
	c.block()
	clear(c.beating)
	c.startBeating(present)
	c.blocks(12)
	require.Equal(c, types.PhaseAwaitingReadiness, c.phase(), "ten minutes have not passed")
	c.runFor(10*time.Minute - 12*time.Second)
}

// lostRounds follows the chain's sets by CometBFT's own code, and counts the absent proposers that each height meets.
func (c *chain) lostRounds() map[int64]int {
	down, lost := map[string]bool{}, map[int64]int{}
	for name := range c.down {
		down[string(consAddress(name))] = true
	}
	set := cmttypes.NewValidatorSet(c.sets[1].Copy().Validators)
	for height := int64(2); height <= c.height; height++ {
		var changes []*cmttypes.Validator
		for _, validator := range c.sets[height].Validators {
			if _, was := set.GetByAddress(validator.Address); was == nil || was.VotingPower != validator.VotingPower {
				changes = append(changes, cmttypes.NewValidator(validator.PubKey, validator.VotingPower))
			}
		}
		for _, validator := range set.Validators {
			if !c.sets[height].HasAddress(validator.Address) {
				changes = append(changes, cmttypes.NewValidator(validator.PubKey, 0))
			}
		}
		require.NoError(c, set.UpdateWithChangeSet(changes))
		set.IncrementProposerPriority(1)
		for round := set; down[string(round.GetProposer().Address)]; round = round.CopyIncrementProposerPriority(1) {
			lost[height]++
		}
	}
	return lost
}

// Checks 4.3 and 4.4: the handoff happens, and no round is lost in a whole turn of the new set.
func TestFiftyNineDeadNeighboursOf180CostNoRound(t *testing.T) {
	for name, from := range map[string]int{"they would propose first": 0, "they would propose second": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all, present, absent := neighbours(180, from, 59)
			c := newChain(t, largeOldSet)
			c.planWithout(listOf(all), present, absent)
			c.until(types.PhaseSwitched)
			handoff := c.status().Changeover.HandoffHeight
			clear(c.beating)
			c.blocks(200)

			require.Empty(t, c.lostRounds())
			c.requireSet(handoff-1, largeOldSet)
			require.Len(t, c.sets[handoff].Validators, len(largeOldSet)+3*(1-from))
			c.requireSet(handoff+1, all)
			c.requireSet(handoff+2, present)
			c.requireActive(present)
			require.Len(t, c.status().Shed, 59)

			for name := range absent {
				delete(c.down, name)
			}
			c.startBeating(absent)
			c.block()
			c.requireActive(all)
		})
	}
}

func TestByDefaultAReadyQuorumTakesOverAndNobodyIsPassedOver(t *testing.T) {
	all, present, absent := neighbours(25, 0, 8)
	c := newChain(t, largeOldSet)
	c.do(plan(t, listOf(all), types.Rules{}))
	for name := range absent {
		c.down[name] = true
	}
	c.startBeating(present)
	c.runFor(110 * time.Second)
	require.EqualValues(t, handoff.AbsentProposers, c.status().Gate.Reason, "they may only be late")
	c.until(types.PhaseSwitched)
	c.requireSet(c.status().Changeover.HandoffHeight, largeOldSet)
	c.runFor(11 * time.Minute)
	c.requireActive(all)
}

// untilEarlySeats stops at the block that returns them.
func (c *chain) untilEarlySeats() {
	c.until(types.PhaseArmed)
	for seated := c.sets[c.height+2].Size(); c.sets[c.height+2].Size() == seated; {
		require.Equal(c, types.PhaseArmed, c.phase())
		c.block()
	}
	require.Equal(c, types.PhaseArmed, c.phase())
}

func TestEarlySeatsHarmNoSourceWhateverFollowsThem(t *testing.T) {
	all, present, absent := neighbours(16, 0, 5)
	members := powers{"first1": 300, "first2": 300, "first3": 300}
	for source, begin := range map[string]func(*testing.T) (*providerStore, powers){
		"staking": func(t *testing.T) (*providerStore, powers) {
			return newChain(t, largeOldSet).connectProvider(), largeOldSet
		},
		"staking of little power": func(t *testing.T) (*providerStore, powers) { return newChain(t, oldSet).connectProvider(), oldSet },
		"list": func(t *testing.T) (*providerStore, powers) {
			h := newChain(t, oldSet).connectProvider()
			h.handOver(listOf(members), members)
			return h, members
		},
		"provider": func(t *testing.T) (*providerStore, powers) { return switched(t, members), members },
	} {
		for name, follow := range map[string]func(*providerStore) (swapped bool){
			"the swap":              func(*providerStore) bool { return true },
			"a cancellation":        func(h *providerStore) bool { h.do(&types.MsgCancel{Authority: governance}); return false },
			"an export at once":     func(h *providerStore) bool { h.restartFromExport(); return true },
			"an export at the swap": func(h *providerStore) bool { h.block(); h.restartFromExport(); return true },
			"an export at L":        func(h *providerStore) bool { h.blocks(2); h.restartFromExport(); return true },
			"a cancellation, and an export": func(h *providerStore) bool {
				h.do(&types.MsgCancel{Authority: governance})
				h.block()
				h.restartFromExport()
				return false
			},
		} {
			t.Run(source+", "+name, func(t *testing.T) {
				t.Parallel()
				h, old := begin(t)
				h.planWithout(listOf(all), present, absent)
				h.untilEarlySeats()
				if !follow(h) {
					h.blocks(6)
					h.requireActive(old)
					return
				}
				h.startBeating(present)
				h.blocks(15)
				h.runFor(10 * time.Minute) // an export forgets who was heard from
				h.until(types.PhaseSwitched)
				h.blocks(6)
				h.requireActive(present)
			})
		}
	}
}

func TestAKeyThatSignsTwiceInItsEarlySeatIsStruckOff(t *testing.T) {
	all, present, absent := neighbours(22, 0, 5)
	for source, c := range map[string]*chain{"staking": newChain(t, largeOldSet), "a provider": switched(t, powers{"hub1": 500, "hub2": 500}).chain} {
		c.planWithout(listOf(all), present, absent)
		c.until(types.PhaseSwitched)
		last, names := c.status().Changeover.HandoffHeight, slices.Sorted(maps.Keys(present))
		cheat := names[slices.IndexFunc(names, func(name string) bool { return c.sets[last].HasAddress(consAddress(name)) })]
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, cheat, 1, last, c.now)
		c.blocks(3)
		require.False(t, c.isActive(cheat), "from %s", source)
	}
}

func TestARunOfAbsentProposersIsSeenAcrossTheEndOfTheOrder(t *testing.T) {
	all, present, absent := neighbours(16, 0, 3)
	_, _, last := neighbours(16, 14, 2)
	maps.Copy(absent, last)
	maps.DeleteFunc(present, func(name string, _ int64) bool { return last[name] > 0 })
	c := newChain(t, largeOldSet)
	c.do(plan(t, listOf(all), types.Rules{Patience: 1, ShedAfter: shedSoon.ShedAfter}))
	for name := range absent {
		c.down[name] = true
	}
	c.startBeating(present)
	c.until(types.PhaseSwitched)
	c.blocks(20)
	for _, rounds := range c.lostRounds() {
		require.LessOrEqual(t, rounds, 4, "five in a row are seated")
	}
}

func TestAnOldSetOfLittlePowerHandsOverThoughTheFirstProposersAreAbsent(t *testing.T) {
	all, present, absent := neighbours(16, 0, 5)
	for _, old := range []powers{{"old1": 1}, {"old1": 33, "old2": 33, "old3": 33}} {
		c := newChain(t, old)
		c.planWithout(listOf(all), present, absent)
		c.until(types.PhaseSwitched)
		c.blocks(20)
		require.Empty(t, c.lostRounds())
	}
}

func TestAnOffenceBesideEarlySeatsIsPunishedByTheStakeAndNotByTheScaledPower(t *testing.T) {
	all, present, absent := neighbours(16, 0, 5)
	scaled := func(t *testing.T) *chain {
		c := newChain(t, oldSet)
		c.planWithout(listOf(all), present, absent)
		c.untilEarlySeats()
		c.blocks(2) // H and L
		require.EqualValues(t, 100*handoff.EarlyScale+3, c.sets[c.height].TotalVotingPower())
		return c
	}
	t.Run("signing twice", func(t *testing.T) {
		c := scaled(t)
		last := c.height
		c.blocks(5)
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20*handoff.EarlyScale, last, c.now)
		c.evidence[0].TotalVotingPower = c.sets[last].TotalVotingPower()
		c.block()
		require.Equal(t, stake(19).Amount, c.validator("old4").Tokens)
	})
	t.Run("missing one block too many", func(t *testing.T) {
		c := scaled(t)
		info := must(c.app.SlashingKeeper.GetValidatorSigningInfo(c.state(), consAddress("old4")))
		info.StartHeight, info.MissedBlocksCounter = -downtimeWindow, downtimeWindow/2
		require.NoError(t, c.app.SlashingKeeper.SetValidatorSigningInfo(c.state(), consAddress("old4"), info))
		c.down["old4"] = true
		c.block()
		require.EqualValues(t, 19_800_000, c.validator("old4").Tokens.Int64())
	})
}

func TestDeadMembersOfBothSetsDoNotKeepTheGateShutOnceTheCapIsUsed(t *testing.T) {
	old, next := powers{"a": 31, "b": 31, "gone": 33}, maps.Clone(newSet)
	for i := range 5 {
		old[fmt.Sprint("small", i)], next[fmt.Sprint("small", i)] = 1, 1
	}
	c := onAList(t, old)
	c.do(plan(t, listOf(next), shedSoon))
	c.down["gone"] = true
	c.blocks(15)
	for i := range 5 {
		c.down[fmt.Sprint("small", i)] = true
	}
	c.startBeating(newSet)
	c.until(types.PhaseSwitched)
}
