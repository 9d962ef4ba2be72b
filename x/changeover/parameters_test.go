package changeover_test

import (
	stdmath "math"
	"testing"
	"time"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

func (c *chain) stakingUpdate(change func(*stakingtypes.Params)) *stakingtypes.MsgUpdateParams {
	params := must(c.app.StakingKeeper.GetParams(c.state()))
	change(&params)
	return &stakingtypes.MsgUpdateParams{Authority: governance, Params: params}
}

// bondIn is a change that x/staking itself would take. From SDK 0.54 on, the coin must exist.
func (c *chain) bondIn(denom string) *stakingtypes.MsgUpdateParams {
	if !c.app.BankKeeper.HasSupply(c.state(), denom) {
		c.pour("transfer", sdk.NewInt64Coin(denom, 1))
	}
	return c.stakingUpdate(func(p *stakingtypes.Params) { setBondDenom(p, denom) })
}

// impose goes past the module's guards, as a software upgrade can.
func (c *chain) impose(update *stakingtypes.MsgUpdateParams) {
	require.NoError(c, c.app.StakingKeeper.SetParams(c.state(), update.Params))
}

func (c *chain) bondAnotherCoin() {
	c.impose(c.bondIn("other"))
	coin := sdk.NewInt64Coin("other", 1000)
	c.pour("transfer", coin)
	require.NoError(c, c.app.BankKeeper.SendCoinsFromModuleToAccount(c.state(), "transfer", account("user"), sdk.Coins{coin}))
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old1").String(), coin))
}

func TestNoParameterFailsABlockUnderAnySource(t *testing.T) {
	staking := func(change func(*stakingtypes.Params)) func(*chain) {
		return func(c *chain) { c.impose(c.stakingUpdate(change)) }
	}
	slashing := func(window int64, share math.LegacyDec, jail time.Duration) func(*chain) {
		return func(c *chain) {
			require.NoError(c, c.app.SlashingKeeper.SetParams(c.state(), slashingtypes.NewParams(window, share, jail, share, share)))
		}
	}
	tax := func(rate int64) func(*chain) {
		return func(c *chain) {
			params := distrtypes.DefaultParams()
			params.CommunityTax = math.LegacyNewDec(rate)
			c.do(&distrtypes.MsgUpdateParams{Authority: governance, Params: params})
		}
	}
	changes := map[string]func(*chain){
		"another bond_denom":       (*chain).bondAnotherCoin,
		"any number of validators": staking(func(p *stakingtypes.Params) { p.MaxValidators, p.HistoricalEntries = stdmath.MaxUint32, 0 }),
		"one validator":            staking(func(p *stakingtypes.Params) { p.MaxValidators, p.HistoricalEntries = 1, 0 }),
		"the shortest unbonding":   staking(func(p *stakingtypes.Params) { p.UnbondingTime = 1 }),
		"the longest unbonding":    staking(func(p *stakingtypes.Params) { p.UnbondingTime = stdmath.MaxInt64 }),
		"the harshest slashing":    slashing(1, math.LegacyOneDec(), stdmath.MaxInt64),
		"the mildest slashing":     slashing(stdmath.MaxInt64, math.LegacyZeroDec(), 1),
		"no tax":                   tax(0),
		"all in tax":               tax(1),
		"no sends":                 func(c *chain) { c.do(&banktypes.MsgUpdateParams{Authority: governance}) },
	}
	for source, begin := range map[string]func(*testing.T) (_ *chain, signer string){
		"staking":          func(t *testing.T) (*chain, string) { return newChain(t, oldSet), "old4" },
		"a provider":       func(t *testing.T) (*chain, string) { return switched(t, newSet).chain, "new4" },
		"a followed chain": func(t *testing.T) (*chain, string) { return followingFounders(t).chain, "e" },
		"a list": func(t *testing.T) (*chain, string) {
			c := newChain(t, oldSet)
			c.handOver(listOf(newSet), newSet)
			return c, "new4"
		},
	} {
		for name, change := range changes {
			t.Run(source+", "+name, func(t *testing.T) {
				c, signer := begin(t)
				change(c)
				c.down[signer] = true
				for i := range 6 {
					if c.pour(authtypes.FeeCollectorName, stake(1)); i == 2 {
						c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, signer, 10, c.height, c.now)
						c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, 2, c.now)
					}
					c.block() // which requires that the block ends, with a set that CometBFT takes
				}
			})
		}
	}
}

func TestTheStakingCoinCannotBeChangedFromUnderTheOldStake(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(c.bondIn("other"))
	require.ErrorContains(t, c.try(plan(t, listOf(listedSet), types.Rules{})), "bond_denom")
	c.do(c.bondIn(larkspur.Denom))
	c.handOver(listOf(listedSet), listedSet)
	require.ErrorContains(t, c.try(c.bondIn("other")), "bond_denom must stay")

	c.now = c.now.Add(unbonding)
	c.blocks(3)
	c.do(c.bondIn("other"))
}

// The pool then has too little of either coin for the validators' tokens.
func TestTheStakingCoinCanBeSetBackThoughSomeOfTheOtherIsBonded(t *testing.T) {
	c := newChain(t, oldSet)
	c.bondAnotherCoin()
	c.do(c.bondIn(larkspur.Denom))
	c.handOver(listOf(listedSet), listedSet)

	c.bondAnotherCoin()
	require.ErrorContains(t, c.try(c.bondIn("third")), "bond_denom must stay")
	c.do(c.bondIn(larkspur.Denom))
	require.ErrorContains(t, c.try(c.bondIn("other")), "bond_denom must stay")
}

func TestAnOffenceWhosePunishmentFailsIsPunishedOnceItCanBe(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*providerStore)
		kept      int64 // percent
	}{
		"soon": {func(*providerStore) {}, 95},
		"after an export": {func(h *providerStore) {
			h.do(h.bondIn(larkspur.Denom)) // or staking refuses the export
			h.block()
			require.NotEqual(h, h.validator("old1").Jailed, h.validator("old2").Jailed, "a block punishes one")
			h.restartFromExport()
		}, 95},
		"but not once its evidence has expired": {func(h *providerStore) {
			params := h.state().ConsensusParams()
			params.Evidence.MaxAgeNumBlocks, h.now = 1, h.now.Add(unbonding)
			require.NoError(h, h.app.StoreConsensusParams(h.state(), params))
		}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			h, listed := newChain(t, oldSet).connectProvider(), powers{"old1": 10, "new1": 45, "new2": 45}
			h.handOver(listOf(listed), listed)
			changeover := h.status().Changeover
			h.impose(h.bondIn("other"))
			h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 30, changeover.HandoffHeight, changeover.SwitchTime)
			h.accuse(abci.MisbehaviorType_LIGHT_CLIENT_ATTACK, "old2", 25, changeover.HandoffHeight, changeover.SwitchTime)
			h.blocks(3)
			require.False(t, h.validator("old1").Jailed)
			require.False(t, h.isActive("old1"), "its key is convicted at once")

			test.meanwhile(h)
			h.blocks(3)
			h.do(h.bondIn(larkspur.Denom))
			h.blocks(5)
			for _, name := range []string{"old1", "old2"} {
				require.Equal(t, stake(oldSet[name]).Amount.MulRaw(test.kept).QuoRaw(100), h.validator(name).Tokens)
			}
			require.Contains(t, string(must(h.app.Modules.ExportGenesis(h.state(), h.app.Codec))[types.ModuleName]), `"unpunished":[]`)
		})
	}
}

func TestCoinsInThePoolThatAreNobodysStakeDoNotMakeItStranded(t *testing.T) {
	c := newChain(t, oldSet)
	c.bondAnotherCoin()
	c.pour(stakingtypes.BondedPoolName, sdk.NewInt64Coin("dust", 1e18))
	c.do(c.bondIn(larkspur.Denom))
	c.handOver(listOf(listedSet), listedSet)
	require.ErrorContains(t, c.try(c.bondIn("dust")), "bond_denom must stay")
}

func TestABondedPoolThatIsShortHaltsNoChain(t *testing.T) {
	c := newChain(t, powers{"old1": 100})
	c.bondAnotherCoin()
	c.do(c.bondIn(larkspur.Denom))
	c.handOver(listOf(listedSet), listedSet)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 100, 2, c.now)
	c.blocks(3)
	require.True(t, c.validator("old1").Jailed)

	c.pour(stakingtypes.BondedPoolName, stake(1))
	c.block()
	require.True(t, c.validator("old1").IsUnbonding())
}

func TestDowntimeThatCannotBeSlashedHaltsNoChain(t *testing.T) {
	c := newChain(t, powers{"old1": 90, "old2": 10})
	c.impose(c.bondIn("other"))
	c.down["old2"] = true
	c.blocks(2 * downtimeWindow)
	require.Contains(t, c.status().Alarm, "set bond_denom back")

	c.impose(c.bondIn(larkspur.Denom))
	c.blocks(3)
	require.Empty(t, c.status().Alarm)
	require.True(t, c.validator("old2").Jailed)
}

func TestAJailedValidatorLosesItsSeatThoughThePoolIsShort(t *testing.T) {
	if knownbug.Open(t, "M93", "it keeps its seat") {
		return
	}
	c := newChain(t, powers{"old1": 70, "old2": 30})
	c.impose(c.bondIn("other"))
	require.NoError(t, c.app.SlashingKeeper.Jail(c.state(), consAddress("old2")))
	c.blocks(5)
	require.False(t, c.isActive("old2"), "it keeps its seat")
}
