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
	"example.org/changeover/internal/testing/knownbug"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

func (c *chain) supply() int64 {
	return c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom).Amount.Int64()
}

func (c *chain) balances(names powers) (sum int64) {
	for name := range names {
		sum += c.balance(account(name))
	}
	return sum
}

// requireOverlapPay holds what the seats earn against a twentieth of all fees and inflation.
func (c *chain) requireOverlapPay(earned func() int64) {
	c.Helper()
	for _, payments := range []int64{0, 4} {
		before, supply := earned(), c.supply()
		for range payments {
			c.send(payment(account("user")))
		}
		c.blocks(4)
		require.InDelta(c, (c.supply()-supply+stake(payments).Amount.Int64())/20, earned()-before, 16)
	}
}

func TestAnOverlapGetsItsShareOfFeesAndInflationOnceWhateverTheSource(t *testing.T) {
	for name, handOver := range map[string]func(*providerStore){
		"a list":  func(h *providerStore) { h.overlapWith(paidList(newSet), newSet) },
		"staking": func(h *providerStore) { h.overlapWith(&types.StakingTerms{}, oldSet) },
		"a provider": func(h *providerStore) {
			h.do(plan(h, terms("0"), withOverlap))
			h.block()
			h.proveSet("0", newSet)
			h.startBeating(newSet)
			h.until(types.PhaseSwitched)
			h.blocks(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := onAList(t, listedSet).connectProvider()
			handOver(h)
			h.requireOverlapPay(func() int64 { return h.balances(listedSet) })
		})
	}
}

// overlapAfterAModule hands over from a module that has these identities.
func overlapAfterAModule(t *testing.T, who types.Identities) *chain {
	c := newChain(t, oldSet)
	require.NoError(t, c.restartWith(func(cfg *wiring.Config) {
		cfg.Sources = []wiring.Extension{&wiring.ModuleSource{
			Name: "bank", LeavesFees: true,
			Current:    func(sdk.Context) ([]abci.ValidatorUpdate, error) { return listedSet.updates(), nil },
			Liability:  func(sdk.Context) (time.Duration, error) { return time.Hour, nil },
			Identities: func(sdk.Context) (types.Identities, error) { return who, nil },
		}}
	}))
	c.handOver(&types.ModuleTerms{Module: "bank"}, listedSet)
	c.overlapWith(listOf(newSet), newSet)
	return c
}

func TestAModulesValidatorsArePaidForAnOverlap(t *testing.T) {
	who := types.Identities{}
	for name := range listedSet {
		who[types.AddressOf(consAddress(name))] = types.Identity{Payee: account(name).String()}
	}
	c := overlapAfterAModule(t, who)
	c.requireOverlapPay(func() int64 { return c.balances(listedSet) })
}

func TestAnOverlapIsPaidAfterAModuleThatNamesNoPayees(t *testing.T) {
	if knownbug.Open(t, "B6", "the stakers got the seats' share") {
		return
	}
	c := overlapAfterAModule(t, nil)
	distributed := func() int64 { return c.heldBy(distrtypes.ModuleName, larkspur.Denom) }
	before, supply := distributed(), c.supply()
	c.block()
	require.Less(t, distributed()-before, c.supply()-supply, "the stakers got the seats' share")
}

func TestAStrangersStakeUnderAnOldSeatsKeyLeavesItsPayAlone(t *testing.T) {
	if knownbug.Open(t, "B15", "its owner is no longer paid") {
		return
	}
	c := onAList(t, listedSet)
	c.overlapWith(&types.StakingTerms{}, oldSet)
	c.register("stranger", "listed1")
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("stranger").String(), stake(1)))
	c.blocks(5)
	before := c.balance(account("listed1"))
	c.blocks(2 * len(listedSet))
	require.Greater(t, c.balance(account("listed1")), before, "its owner is no longer paid")
}

func TestAFormerProvidersSeatsTakeNothingOfACoinThatItIsNotPaidIn(t *testing.T) {
	h := switched(t, newSet)
	h.overlapWith(&types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 1}, Validators: listOf(powers{"listed1": 1}).Validators}, powers{"listed1": 1})
	h.pour(authtypes.FeeCollectorName, sdk.NewInt64Coin("other", 1000))
	h.block()
	require.EqualValues(t, 1000, h.app.BankKeeper.GetBalance(h.state(), account("listed1"), "other").Amount.Int64())
	require.Zero(t, h.heldBy(providertypes.ProviderRewardsAccount, "other"))
}

func TestAnOldStakerThatHasUnbondedEverythingGetsAllItsPay(t *testing.T) {
	c := newChain(t, powers{"old1": 30})
	c.overlapWith(listOf(listedSet), listedSet)
	c.do(createValidator(t, "user", 1000))
	c.do(stakingtypes.NewMsgUndelegate(account("old1").String(), operator("old1").String(), stake(30)))
	c.blocks(2)
	c.requireOverlapPay(func() int64 {
		return must(c.app.DistrKeeper.GetValidatorAccumulatedCommission(c.state(), operator("old1"))).Commission.AmountOf(larkspur.Denom).TruncateInt64()
	})
}

func TestTheStakersShareCountsAnOverlapsPay(t *testing.T) {
	c := onAList(t, listedSet)
	c.overlapWith(paidList(newSet), newSet)
	c.requireTrueYield(0.95 * 0.5)
	for name := range listedSet {
		c.down[name] = true
	}
	c.requireTrueYield(0.5)

	h := switched(t, newSet)
	h.overlapWith(&types.StakingTerms{}, oldSet)
	h.requireTrueYield(0.95)

	c = newChain(t, oldSet)
	c.overlapWith(listOf(newSet), newSet) // the seats are the stakers', and pay no tax
	var answer types.QueryStakersShareResponse
	c.query("/changeover.v1.Query/StakersShare", &types.QueryStakersShareRequest{}, &answer)
	require.Equal(t, "1.000000000000000000", answer.Share)
}
