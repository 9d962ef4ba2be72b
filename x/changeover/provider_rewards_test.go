package changeover_test

import (
	"testing"

	"cosmossdk.io/math"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/cosmos-sdk/x/auth/vesting"
	vestingtypes "github.com/cosmos/cosmos-sdk/x/auth/vesting/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/provider/ccv/consumer"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

var providerRewards = authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)

func (h *providerStore) paidToProvider() int64 { return h.balance(escrow) + h.balance(providerRewards) }

// pour puts new coins in a module account.
func (c *chain) pour(into string, coins ...sdk.Coin) {
	require.NoError(c, c.app.BankKeeper.MintCoins(c.state(), "transfer", coins))
	require.NoError(c, c.app.BankKeeper.SendCoinsFromModuleToModule(c.state(), "transfer", into, coins))
}

// collectFees ends a block in which these fees were paid.
func (c *chain) collectFees(coins ...sdk.Coin) {
	c.pour(authtypes.FeeCollectorName, coins...)
	_, err := c.app.Modules.EndBlock(c.state())
	require.NoError(c, err)
}

func TestTheProviderGetsThePlansShareOfFeesAndNoInflation(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	tenth := terms("0")
	tenth.FeeShare = types.Fraction{Numerator: 1, Denominator: 10}
	h.do(plan(t, tenth, types.Rules{}))
	h.block()
	greedy := launchOf("0", newSet.updates())
	greedy.Params.ConsumerRedistributionFraction = "0" // the consumer's owner sets this, after the vote
	h.do(h.launch(greedy))
	channelID := h.record().Record.ChannelId
	h.do(h.answer(channelID))
	h.do(&providertypes.MsgProveChannel{Mapping: h.mapping(channelID, "0")})
	h.complete(newSet)
	h.blocks(2)

	paid, earned := h.paidToProvider(), h.rewards("old1")
	h.blocks(20)
	require.Equal(t, paid, h.paidToProvider())
	require.True(t, h.rewards("old1").GT(earned), "the stakers get what is minted")

	h.collectFees(sdk.NewInt64Coin(larkspur.Denom, 1000), sdk.NewInt64Coin("unlisted", 1000))
	require.Equal(t, paid+100, h.paidToProvider())
	require.True(t, h.app.BankKeeper.GetBalance(h.state(), providerRewards, "unlisted").IsZero(), "it could never be sent")
}

func TestWhatTheProviderCannotBeSentGoesToTheStakersWhenItLeaves(t *testing.T) {
	h := switched(t, newSet)
	h.pour(providertypes.ProviderRewardsAccount, sdk.NewInt64Coin("unlisted", 1000))
	h.handOver(&types.StakingTerms{}, oldSet)
	h.blocks(2)
	require.EqualValues(t, 1000, h.app.BankKeeper.GetBalance(h.state(), authtypes.NewModuleAddress("distribution"), "unlisted").Amount.Int64())
}

func TestALockedCoinDoesNotFreezeTheProvidersLastPayment(t *testing.T) {
	h := switched(t, newSet)
	vestingtypes.RegisterInterfaces(h.app.InterfaceRegistry)
	payoutAccount := sdk.AccAddress(address.Module(providertypes.ModuleName, sdk.Uint64ToBigEndian(h.record().Record.Id)))
	_, err := vesting.NewMsgServerImpl(h.app.AccountKeeper, h.app.BankKeeper).CreatePermanentLockedAccount(h.state(),
		vestingtypes.NewMsgCreatePermanentLockedAccount(account("user"), payoutAccount, sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))))
	require.NoError(t, err)
	h.handOver(&types.StakingTerms{}, oldSet)
	require.Equal(t, payoutAccount.String(), h.record().Record.Offboarding.PayoutAccount)
	require.Zero(t, h.balance(payoutAccount))
}

func TestBondingAProviderValidatorsKeyHereDoesNotHideItsDowntime(t *testing.T) {
	h := switched(t, newSet)
	key, err := cryptocodec.FromCmtPubKeyInterface(consensusKey("new4").PubKey())
	require.NoError(t, err)
	rate, user, itself := math.LegacyNewDecWithPrec(1, 1), account("user").String(), operator("user").String()
	create, err := stakingtypes.NewMsgCreateValidator(itself, key, stake(1),
		stakingtypes.Description{Moniker: "twin"}, stakingtypes.NewCommissionRates(rate, rate, rate), math.OneInt())
	require.NoError(t, err)
	h.send(create)
	h.down["new4"] = true
	for range 3 {
		h.blocks(downtimeWindow / 2)
		dust := sdk.NewInt64Coin(larkspur.Denom, 1)
		h.send(stakingtypes.NewMsgUndelegate(user, itself, dust))
		h.send(stakingtypes.NewMsgCancelUnbondingDelegation(user, itself, h.height, dust))
	}
	require.EqualValues(t, 1, h.reportsSent())
}

func TestAPaymentToTheProvidersRewardAccountBeforeTheSwitchHaltsNothing(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.send(payment(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)))
	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	h.blocks(3)
}

func TestAfterTheSwitchTheChainsOwnStakeStillGovernsAndEarns(t *testing.T) {
	h := switched(t, newSet)
	user := account("user").String()

	h.send(stakingtypes.NewMsgDelegate(user, operator("old1").String(), stake(900)))
	earned := h.rewards("old1")
	h.blocks(10)
	require.True(t, h.rewards("old1").GT(earned))
	h.send(distrtypes.NewMsgWithdrawDelegatorReward(user, operator("old1").String()))
	h.requireActive(newSet)

	transfers, _ := h.app.IBCKeeper.ChannelKeeper.GetNextSequenceSend(h.state(), "transfer", "channel-0")
	require.Greater(t, transfers, uint64(1), "the provider's share was sent")

	params, err := h.app.StakingKeeper.GetParams(h.state())
	require.NoError(t, err)
	params.MaxEntries = 99
	h.vote(&stakingtypes.MsgUpdateParams{Authority: governance, Params: params})
	var answer stakingtypes.QueryParamsResponse
	h.query("/cosmos.staking.v1beta1.Query/Params", &stakingtypes.QueryParamsRequest{}, &answer)
	require.Equal(t, params, answer.Params)
}

func TestAProviderIsSentWhatItHasEarnedInACoinThatANewPlanDrops(t *testing.T) {
	h, other := switched(t, newSet), terms("0")
	other.RewardDenoms = []string{"other"}
	msg := plan(t, other, types.Rules{})
	msg.Plan.HandoffBonus = sdk.NewCoins(stake(1000))
	h.do(distrtypes.NewMsgFundCommunityPool(msg.Plan.HandoffBonus, account("user").String()))
	h.do(msg)
	h.complete(newSet)
	h.blocks(20)
	require.Zero(t, h.balance(providerRewards), "its pay is stranded")
}

func TestAPaymentThatComesBackInACoinThatGovernanceHasDroppedIsSentAgain(t *testing.T) {
	h := switched(t, newSet)
	change := &consumer.MsgUpdateParams{Authority: governance, Params: h.consumerParams()}
	for _, denom := range []string{"other", "third"} {
		change.Params.RewardDenoms = []string{denom}
		h.do(change)
	}
	for _, then := range []func(){func() { h.block(); h.restartFromExport() }, func() { h.handOver(listOf(listedSet), listedSet) }} {
		then()
		paid := h.paidToProvider()
		require.NoError(t, h.app.BankKeeper.SendCoins(h.state(), account("user"), providerRewards, sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 77))))
		h.blocks(20)
		require.Equal(t, paid+77, h.paidToProvider())
		require.Zero(t, h.balance(providerRewards), "it is set aside, and not sent")
	}
}

// Only then does the provider stop paying it.
func TestAProvidersValidatorThatIsShedIsReportedWhenASeatedOneWouldBe(t *testing.T) {
	blocksToReport := func(rules types.Rules) (blocks int, seated bool) {
		h := switched(t, newSet)
		h.do(plan(t, listOf(listedSet), rules))
		clear(h.beating)
		h.blocks(downtimeWindow)
		for h.down["new4"] = true; h.reportsSent() == 0; blocks++ {
			require.Less(t, blocks, 3*downtimeWindow, "the provider is paid for it, and is not told")
			h.block()
		}
		h.blocks(2 * downtimeWindow)
		require.Len(t, h.reports().PacketDataQueue, 1)
		return blocks, h.isActive("new4")
	}
	usual, _ := blocksToReport(types.Rules{})
	blocks, seated := blocksToReport(shedSoon)
	require.False(t, seated)
	require.Equal(t, usual, blocks)
}

func TestAProviderIsNotPaidForAValidatorThatIsShed(t *testing.T) {
	if knownbug.Open(t, "M38", "the provider is paid for it, and is not told") {
		return
	}
	h := switched(t, newSet)
	h.do(plan(t, listOf(listedSet), shedSoon))
	clear(h.beating)
	h.blocks(downtimeWindow)
	h.down["new4"] = true
	for since := h.height; h.isActive("new4"); h.block() {
		require.Less(t, h.height, since+downtimeWindow)
	}
	paid := h.paidToProvider()
	h.collectFees(sdk.NewInt64Coin(larkspur.Denom, 4000))
	require.True(t, h.paidToProvider() < paid+1000 || h.reportsSent() > 0, "the provider is paid for it, and is not told")
}
