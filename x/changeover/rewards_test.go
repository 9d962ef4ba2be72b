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
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/hub"
	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
)

var hubRewards = authtypes.NewModuleAddress(hub.HubRewardsAccount)

func (h *hubStore) paidToHub() int64 { return h.balance(escrow) + h.balance(hubRewards) }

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

func TestTheHubGetsThePlansShareOfFeesAndNoInflation(t *testing.T) {
	h := newChain(t, oldSet).connectHub()
	tenth := terms("0")
	tenth.FeeShare = types.Fraction{Numerator: 1, Denominator: 10}
	h.do(plan(t, tenth, types.Rules{}))
	h.block()
	greedy := launchOf("0", newSet.updates())
	greedy.Params.ConsumerRedistributionFraction = "0" // the consumer's owner sets this, after the vote
	h.do(h.launch(greedy))
	channelID := h.link().Link.ChannelId
	h.do(h.answer(channelID))
	h.do(&hubtypes.MsgProveChannel{Mapping: h.mapping(channelID, "0")})
	h.complete(newSet)
	h.blocks(2)

	paid, earned := h.paidToHub(), h.rewards("old1")
	h.blocks(20)
	require.Equal(t, paid, h.paidToHub())
	require.True(t, h.rewards("old1").GT(earned), "the stakers get what is minted")

	h.collectFees(sdk.NewInt64Coin(larkspur.Denom, 1000), sdk.NewInt64Coin("unlisted", 1000))
	require.Equal(t, paid+100, h.paidToHub())
	require.True(t, h.app.BankKeeper.GetBalance(h.state(), hubRewards, "unlisted").IsZero(), "it could never be sent")
}

func TestWhatTheHubCannotBeSentGoesToTheStakersWhenItLeaves(t *testing.T) {
	h := switched(t, newSet)
	h.pour(hub.HubRewardsAccount, sdk.NewInt64Coin("unlisted", 1000))
	h.handOver(&types.StakingTerms{}, oldSet)
	h.blocks(2)
	require.EqualValues(t, 1000, h.app.BankKeeper.GetBalance(h.state(), authtypes.NewModuleAddress("distribution"), "unlisted").Amount.Int64())
}

func TestALockedCoinDoesNotFreezeTheHubsLastPayment(t *testing.T) {
	h := switched(t, newSet)
	vestingtypes.RegisterInterfaces(h.app.InterfaceRegistry)
	purse := sdk.AccAddress(address.Module(hubtypes.ModuleName, sdk.Uint64ToBigEndian(h.link().Link.Id)))
	_, err := vesting.NewMsgServerImpl(h.app.AccountKeeper, h.app.BankKeeper).CreatePermanentLockedAccount(h.state(),
		vestingtypes.NewMsgCreatePermanentLockedAccount(account("user"), purse, sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))))
	require.NoError(t, err)
	h.handOver(&types.StakingTerms{}, oldSet)
	require.Equal(t, purse.String(), h.link().Link.Farewell.Purse)
	require.Zero(t, h.balance(purse))
}

func TestBondingAHubValidatorsKeyHereDoesNotHideItsDowntime(t *testing.T) {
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
