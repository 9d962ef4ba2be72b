package changeover_test

import (
	"fmt"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

func publicKey(name string) types.PublicKey {
	return types.PublicKey{Ed25519: consensusKey(name).PubKey().Bytes()}
}

// changing is for the list of plan 1.
func (c *chain) changing(changes types.ListChanges) *types.MsgPlan {
	changes.ListId = 1
	return plan(c, &changes, types.Rules{})
}

func (c *chain) adding(name string) *types.MsgPlan {
	return c.changing(types.ListChanges{Add: paidList(powers{name: 1}).Validators})
}

func (c *chain) dropping(name string) *types.MsgPlan {
	return c.changing(types.ListChanges{Drop: []types.PublicKey{publicKey(name)}})
}

func (c *chain) empowering(name string, from, to int64) *types.MsgPlan {
	return c.changing(types.ListChanges{Powers: []types.PowerChange{{PubKey: publicKey(name), From: from, To: to}}})
}

func TestTwoChangesBothTakeEffectHoweverFarApartTheyPass(t *testing.T) {
	phases := map[types.Phase]bool{}
	for apart := range 18 {
		t.Run(fmt.Sprint(apart, " blocks"), func(t *testing.T) {
			c := onAList(t, listedSet)
			c.startBeating(listedSet.and("new"))
			c.do(c.adding("new"))
			c.blocks(apart)
			phases[c.phase()] = apart > 0 // a query sees only whole blocks
			c.do(c.dropping("listed1"))
			if c.phase() == types.PhaseCommitted {
				c.do(c.empowering("new", 1, 2))
				c.do(c.empowering("new", 2, 1))
				c = c.reborn(c.height + 1)
				c.startBeating(listedSet.and("new"))
			}
			c.blocks(30)
			require.Equal(t, types.PhaseSwitched, c.phase())
			c.requireActive(listedSet.replacing("listed1", "new"))
			require.Positive(t, earned(c.signer("new")), "the pay stays")
		})
	}
	require.Equal(t, map[types.Phase]bool{types.PhaseAwaitingReadiness: true, types.PhaseArmed: true, types.PhaseCommitted: true, types.PhaseSwitched: true}, phases)
}

func TestAChangeWaitsForNoOthersNewcomer(t *testing.T) {
	c := onAList(t, listedSet)
	c.down["listed4"] = true
	c.startBeating(listedSet.without("listed4"))
	c.enact(c.adding("absent"))
	c.runFor(5 * time.Minute)
	require.Equal(t, types.PhaseAwaitingReadiness, c.phase())
	cancel := &types.MsgCancel{Authority: governance, PlanId: c.status().Changeover.Id}

	c.enact(c.dropping("listed4"))
	require.ErrorIs(t, c.try(cancel), types.ErrStale, "it would now undo the later vote too")
	c.until(types.PhaseSwitched)
	c.requireActive(listedSet.replacing("listed4", "absent"))
}

func TestAChangeKeepsThePayAndTheLastingRules(t *testing.T) {
	c, overlap := newChain(t, oldSet), time.Second
	first := plan(t, paidList(listedSet), types.Rules{MaxHold: 5 * time.Hour, ShedAfter: time.Hour, Overlap: &overlap})
	first.Plan.HandoffBonus = sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))
	c.do(first)
	c.do(c.empowering("listed1", 1, 2))
	c.block()
	pending := c.status().Changeover.Plan
	require.Equal(t, []any{first.Plan.Rules.WithDefaults(), first.Plan.HandoffBonus}, []any{pending.Rules, pending.HandoffBonus}, "a pending plan loses nothing")
	c.startBeating(listedSet)
	c.until(types.PhaseSwitched)
	c.blocks(5)

	c.do(c.adding("new"))
	c.block()
	next := c.status().Changeover.Plan
	require.Equal(t, types.Rules{MaxHold: 5 * time.Hour}.WithDefaults(), next.Rules)
	require.Empty(t, next.HandoffBonus)
	list, _ := types.ListOf(next)
	require.Equal(t, paidList(nil).Pay, list.Pay)

	ruled := c.adding("other")
	ruled.Plan.Rules.Patience = time.Second
	require.ErrorContains(t, c.try(ruled), "set nothing else")
}

func TestAChangeUndoesNoOtherVote(t *testing.T) {
	c := onAList(t, listedSet)
	whole := c.draft(paidList(listedSet))
	c.do(c.empowering("listed1", 1, 2))
	c.do(c.dropping("listed2"))
	c.do(c.adding("new"))
	for _, late := range []*types.MsgPlan{c.empowering("listed1", 1, 3), c.empowering("listed2", 1, 3), c.dropping("listed2"), c.adding("new")} {
		require.ErrorIs(t, c.try(late), types.ErrStale)
	}
	require.ErrorContains(t, c.try(c.changing(types.ListChanges{})), "changes nothing")
	require.ErrorContains(t, c.try(c.empowering("listed1", 2, 0)), "must be positive")
	everyone := []types.PublicKey{publicKey("listed1"), publicKey("listed3"), publicKey("listed4"), publicKey("new")}
	require.ErrorIs(t, c.try(c.changing(types.ListChanges{Drop: everyone})), types.ErrInvalidPlan)
	c.complete(powers{"listed1": 2, "listed3": 1, "listed4": 1, "new": 1})
	require.ErrorIs(t, c.try(whole), types.ErrStale)

	// Powers mean something else on a new list.
	c.do(c.draft(paidList(listedSet)))
	require.ErrorIs(t, c.try(c.adding("other")), types.ErrStale)
	c.do(&types.MsgCancel{Authority: governance})
	c.do(c.adding("other"))
	c.do(&types.MsgCancel{Authority: governance})
	c.handOver(&types.StakingTerms{}, oldSet)
	require.ErrorIs(t, c.try(c.adding("other")), types.ErrStale)
}

func TestNoValidatorEscapesOrSpoilsAChange(t *testing.T) {
	set := longList(12)
	c := onAList(t, set)
	changes := []*types.MsgPlan{c.dropping("listed1"), c.dropping("listed2"), c.dropping("listed3"), c.empowering("listed4", set["listed4"], 7), c.empowering("listed5", set["listed5"], 9)}
	c.rotateListed("listed1", "listed1", "fresh1")
	c.rotateListed("listed4", "listed4", "fresh4")
	c.do(c.resignation("listed2"))
	c.do(c.resignation("listed5"))
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed3", 1, c.height, c.now)
	c.do(c.newPayee("listed6", "listed6", "cold"))
	c.blocks(5)
	for _, change := range changes {
		c.do(change)
	}
	next := set.without("listed1", "listed2", "listed3", "listed4", "listed5")
	next["fresh4"] = 7
	c.complete(next)
	require.Equal(t, account("cold").String(), c.signer("listed6").Payee)
}
