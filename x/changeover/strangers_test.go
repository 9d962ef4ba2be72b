package changeover_test

import (
	"fmt"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/internal/profiles"
	"example.org/changeover/x/changeover/types"
)

// register has a stranger stake the least coin under any key.
func (c *chain) register(stranger, key string) {
	c.do(banktypes.NewMsgSend(account("user"), account(stranger), sdk.NewCoins(stake(10))))
	create := createValidator(c, stranger, 1).(*stakingtypes.MsgCreateValidator)
	create.Pubkey = must(codectypes.NewAnyWithValue(must(cryptocodec.FromCmtPubKeyInterface(consensusKey(key).PubKey()))))
	create.Value = sdk.NewInt64Coin(larkspur.Denom, 1)
	c.do(create)
}

// loseSigningInfo does what a rotation in x/staking does to the old key, from SDK 0.55 on.
func (c *chain) loseSigningInfo(key string) {
	require.NoError(c, c.app.Store(slashingtypes.StoreKey).OpenKVStore(c.state()).Delete(slashingtypes.ValidatorSigningInfoKey(consAddress(key))))
}

// underEachSource gives a chain whose source has been in power for some blocks, and one of its signers.
func underEachSource(t *testing.T, test func(t *testing.T, c *chain, signer string)) {
	t.Run("staking", func(t *testing.T) { test(t, newChain(t, oldSet), "old4") })
	t.Run("a list", func(t *testing.T) { test(t, onAList(t, listedSet), "listed1") })
	t.Run("a provider", func(t *testing.T) { test(t, switched(t, newSet).chain, "new4") })
	t.Run("a followed chain", func(t *testing.T) { test(t, followingFounders(t).chain, founders[0]) })
}

func TestASigningInfoThatIsLostFailsNoBlock(t *testing.T) {
	underEachSource(t, func(t *testing.T, c *chain, signer string) {
		c.blocks(2)
		c.loseSigningInfo(signer)
		c.down[signer] = true
		c.blocks(3)
		require.EqualValues(t, 3, c.askSigningInfo(signer).MissedBlocksCounter)
	})
}

func TestDustValidatorsAddNothingToABlock(t *testing.T) {
	underEachSource(t, func(t *testing.T, c *chain, _ string) {
		c.blocks(5)
		before := c.dearestBlock()
		for i := range 100 {
			c.register(fmt.Sprint("dust", i), fmt.Sprint("dust", i))
		}
		require.InEpsilon(t, before, c.dearestBlock(), 0.02)
	})
}

func TestAFeeThatDistributionMayNotHoldFailsNoBlock(t *testing.T) {
	underEachSource(t, func(t *testing.T, c *chain, _ string) {
		c.forbid("restricted", distrtypes.ModuleName)
		c.pour(authtypes.FeeCollectorName, sdk.NewInt64Coin("restricted", 1_000_000))
		c.block()
		before := c.rewards("old1")
		c.block()
		require.True(t, c.rewards("old1").GT(before), "the stakers are paid all the same")
		require.Zero(t, c.heldBy(distrtypes.ModuleName, "restricted"))
	})
}

func TestAProvidersCountOfMissesOutlivesAnExport(t *testing.T) {
	h := switched(t, newSet)
	h.blocks(downtimeWindow)
	h.down["new4"] = true
	h.blocks(downtimeWindow / 2)
	before := h.askSigningInfo("new4")
	require.EqualValues(t, downtimeWindow/2, before.MissedBlocksCounter)
	next := h.reborn(h.height + 1)
	require.Equal(t, before, next.askSigningInfo("new4"))
	next.down["new4"] = true
	next.block()
	require.Equal(t, 1, next.countEvents("consumer_slash_request"))
}

func TestAProvidersFormerValidatorsKeepTheirSigningInfos(t *testing.T) {
	h := switched(t, newSet)
	h.down["new4"] = true
	h.blocks(3)
	next := powers{"new1": 1, "listed1": 1}
	h.handOver(listOf(next), next)
	require.Positive(t, h.askSigningInfo("new4").MissedBlocksCounter)
	require.Equal(t, h.status().Changeover.HandoffHeight-1, h.askSigningInfo("new1").StartHeight)
	require.Equal(t, types.PhaseSwitched, h.phase())
}

func TestPastOffendersAndResignationsAddNothingToABlock(t *testing.T) {
	underEachSource(t, func(t *testing.T, c *chain, _ string) {
		records := profiles.New(c.app.Codec, c.app.Store(types.StoreKey))
		blockAfter := func(from, to int) float64 {
			for i := from; i < to; i++ {
				key := consAddress(fmt.Sprint("gone", i))
				require.NoError(t, records.Import(c.state(), []types.Profile{{Address: key}}, []types.Resignation{{Address: key, Time: &c.now}}))
				c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, fmt.Sprint("offender", i), 1, 1, c.now)
			}
			c.blocks(2)
			return float64(c.ordinaryBlock()())
		}
		require.InEpsilon(t, blockAfter(0, 20), blockAfter(20, 200), 0.02)
	})
}
