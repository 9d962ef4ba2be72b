package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

var listedSet = powers{"listed1": 1, "listed2": 1, "listed3": 1, "listed4": 1}

func listOf(validators powers) *types.ListTerms {
	terms := &types.ListTerms{}
	for name, power := range validators {
		key := types.PublicKey{Ed25519: consensusKey(name).PubKey().Bytes()}
		terms.Validators = append(terms.Validators, types.ListedValidator{PubKey: key, Power: power, Payee: account(name).String()})
	}
	return terms
}

// complete takes the pending plan to the first block of its set, and checks who signs on either side of L.
func (c *chain) complete(next powers) {
	c.Helper()
	c.block()
	old := c.sets[c.height+2]
	clear(c.beating)
	c.startBeating(next)
	c.until(types.PhaseSwitched)
	handoff := c.status().Changeover.HandoffHeight
	require.Equal(c, old.Hash(), c.sets[handoff].Hash())
	c.requireSet(handoff+1, next)
}

func (c *chain) handOver(terms types.Terms, next powers) {
	c.Helper()
	c.do(plan(c, terms, types.Rules{}))
	c.complete(next)
}

func (c *chain) balance(address sdk.AccAddress) int64 {
	return c.app.BankKeeper.GetBalance(c.state(), address, larkspur.Denom).Amount.Int64()
}

func TestADutyNamesTheSetThatWillSignFromArmingOn(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	requireSets := func(active, armed powers) {
		t.Helper()
		validatorStatus := h.validatorStatus("old1")
		require.ElementsMatch(t, active.updates(), types.UpdatesOf(types.SetOf(validatorStatus.Active)), h.phase())
		require.ElementsMatch(t, armed.updates(), types.UpdatesOf(types.SetOf(validatorStatus.Armed)), h.phase())
	}
	handOver := func(from, to powers) {
		h.until(types.PhaseAwaitingReadiness)
		requireSets(from, nil)
		h.startBeating(to)
		h.until(types.PhaseArmed)
		requireSets(from, to)
		for _, phase := range []types.Phase{types.PhaseCommitted, types.PhaseSwitched} {
			h.until(phase)
			requireSets(to, nil)
		}
	}
	handOver(oldSet, newSet)
	h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	h.block()
	handOver(newSet, oldSet)
}

func TestASignerWhoseStakeIsGoneFailsNoBlock(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, &types.StakingTerms{}, types.Rules{MaxHold: 2 * unbonding}))
	c.complete(oldSet)
	c.do(createValidator(t, "user", 1000)) // it runs no node, so the update is held
	c.do(stakingtypes.NewMsgUndelegate(account("old4").String(), operator("old4").String(), stake(20)))
	c.blocks(3)
	c.now = c.now.Add(unbonding)
	c.blocks(3)
	c.requireActive(oldSet)
}

func TestABadListIsRefused(t *testing.T) {
	c := newChain(t, oldSet)
	for complaint, spoil := range map[string]func(*types.ListTerms){
		"the set is empty": func(l *types.ListTerms) { l.Validators = nil },
		"in the set twice": func(l *types.ListTerms) { l.Validators[1] = l.Validators[0] },
		"is not positive":  func(l *types.ListTerms) { l.Validators[0].Power = 0 },
		"invalid size":     func(l *types.ListTerms) { l.Validators[0].PubKey.Ed25519 = []byte{1} },
		"a key of type": func(l *types.ListTerms) {
			l.Validators[0].PubKey = types.PublicKey{Secp256K1: accountKey("x").PubKey().Bytes()}
		},
		"payee of":          func(l *types.ListTerms) { l.Validators[0].Payee = "nobody" },
		"may not be paid":   func(l *types.ListTerms) { l.Validators[0].Payee = authtypes.NewModuleAddress("mint").String() },
		"must be from 0 to": func(l *types.ListTerms) { l.Pay = types.Fraction{Numerator: 3, Denominator: 2} },
	} {
		list := listOf(listedSet)
		spoil(list)
		require.ErrorContains(t, c.try(plan(t, list, types.Rules{})), complaint)
	}
}

func TestAListsSignersArePaidAndSoAreTheStakers(t *testing.T) {
	c := newChain(t, oldSet)
	list := listOf(listedSet)
	list.Pay = types.Fraction{Numerator: 1, Denominator: 2}
	c.down["listed4"] = true
	c.handOver(list, listedSet)
	stakers, supply := c.rewards("old1"), c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom)
	c.send(payment(account("friend")))
	c.block()

	income := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom).Sub(supply).Add(stake(1)).Amount.Int64()
	require.InDelta(t, income/8, c.balance(account("listed1")), 2)
	require.Zero(t, c.balance(account("listed4")))
	require.InEpsilon(t, float64(income)*5/8*0.98*0.3, c.rewards("old1").Sub(stakers).MustFloat64(), 0.001)

	before := c.balance(account("listed1"))
	c.do(distrtypes.NewMsgFundCommunityPool(sdk.NewCoins(stake(3000)), account("user").String()))
	back := plan(t, &types.StakingTerms{}, types.Rules{ShedAfter: time.Hour})
	back.Plan.HandoffBonus = sdk.NewCoins(stake(3000))
	c.do(back)
	c.complete(oldSet)
	require.InEpsilon(t, stake(1000).Amount.Int64(), c.balance(account("listed1"))-before, 0.01)
}

func TestAListedKeyThatSignsTwiceIsStruckOff(t *testing.T) {
	c := newChain(t, oldSet)
	list := powers{"listed1": 1, "listed2": 1, "listed3": 1, "old4": 1}
	c.handOver(listOf(list), list)
	handoff := c.status().Changeover.HandoffHeight
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 1, handoff+1, c.now)
	c.blocks(2)
	c.requireActive(powers{"listed1": 1, "listed2": 1, "listed3": 1})
	c.handOver(listOf(list), powers{"listed1": 1, "listed2": 1, "listed3": 1})

	require.False(t, c.validator("old4").Jailed)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, handoff, c.now)
	c.block()
	require.True(t, c.validator("old4").Jailed, "its stake still answers for the time before")
}

func TestThePayOfALateListedValidatorGoesToTheStakers(t *testing.T) {
	for name, grace := range map[string]time.Duration{"control: after its grace": 1, "during its grace": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			list := listOf(listedSet)
			list.Pay = types.Fraction{Numerator: 1, Denominator: 2}
			c.down["listed4"] = true
			c.do(plan(t, list, types.Rules{Patience: 1, Grace: grace}))
			c.startBeating(powers{"listed1": 1, "listed2": 1, "listed3": 1})
			c.until(types.PhaseSwitched)
			c.blocks(2)

			paid, supply := c.balance(account("listed1")), c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom)
			c.block()
			minted := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom).Sub(supply).Amount.Int64()
			require.InDelta(t, minted/8, c.balance(account("listed1"))-paid, 2, "a quarter of half of %d", minted)
		})
	}
}

func plan(t testing.TB, terms types.Terms, rules types.Rules) *types.MsgPlan {
	plan, err := types.NewPlan(terms, rules)
	require.NoError(t, err)
	return &types.MsgPlan{Authority: governance, Plan: plan}
}

func switched(t testing.TB, next powers) *providerStore {
	h := awaitingReadiness(t, next, types.Rules{})
	h.startBeating(next)
	h.until(types.PhaseSwitched)
	h.block()
	return h
}
