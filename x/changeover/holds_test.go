package changeover_test

import (
	"testing"
	"time"

	"cosmossdk.io/math"
	"cosmossdk.io/store/rootmulti"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// worthOf is what a delegation would pay if it were withdrawn.
func (c *chain) worthOf(delegator, validator string) math.Int {
	delegation, err := c.app.StakingKeeper.GetDelegation(c.state(), account(delegator), operator(validator))
	require.NoError(c, err)
	return c.validator(validator).TokensFromShares(delegation.Shares).TruncateInt()
}

// A validator with 40 of 100 moves its own stake to a second validator that runs no node, and then signs twice
// at the last height at which its first key still has all 40. One delegator, with 4, has stayed behind.
func TestTheStakeBehindASeatAnswersForItWhileAnUpdateIsHeld(t *testing.T) {
	for name, prepare := range map[string]func(*chain){
		"control: no update is held": func(*chain) {},
		"during a plan":              func(c *chain) { c.do(plan(c, listOf(listedSet), types.Rules{})) },
		"back on staking": func(c *chain) {
			c.handOver(listOf(listedSet), listedSet)
			c.handOver(&types.StakingTerms{}, powers{"thief": 40, "old2": 20, "old3": 20, "old4": 20})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, powers{"thief": 36, "old2": 20, "old3": 20, "old4": 20})
			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("thief").String(), stake(4)))
			c.do(banktypes.NewMsgSend(account("thief"), account("ghost"), sdk.NewCoins(stake(1))))
			c.blocks(3)
			prepare(c)
			c.blocks(3)

			c.do(createValidator(t, "ghost", 1))
			thief := c.app.AccountKeeper.GetAccount(c.state(), account("thief"))
			move, err := c.app.TxConfig.TxEncoder()(signed(t, "thief", thief.GetAccountNumber(), thief.GetSequence(),
				stakingtypes.NewMsgBeginRedelegate(account("thief").String(), operator("thief").String(), operator("ghost").String(), stake(35))))
			require.NoError(t, err)
			require.Zero(t, c.block(move)[0].Code)
			moved := c.height
			c.blocks(10)
			offence := moved
			for height := moved; height <= c.height; height++ {
				if _, seated := c.sets[height].GetByAddress(consAddress("thief")); seated != nil && seated.VotingPower == 40 {
					offence = height
				}
			}
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "thief", 40, offence, c.now)
			c.block()
			require.True(t, c.validator("thief").Jailed)

			movedStake, bystander := c.worthOf("thief", "ghost"), c.worthOf("user", "thief")
			t.Logf("signed twice %d blocks after the move: the 35 that moved are now %s, and the bystander's 4 are %s", offence-moved, movedStake, bystander)
			require.InEpsilon(t, 0.95*35e6, movedStake.Int64(), 0.001, "the stake that gave the key its power was not slashed by 5%")
			require.InEpsilon(t, 0.95*4e6, bystander.Int64(), 0.001, "the delegator who stayed lost more than 5%")
		})
	}
}

// heldThief has a validator with 40 of 100 move 35 of them to one that runs no node, during a plan. It returns the height of that.
func heldThief(t *testing.T) (c *chain, moved int64) {
	c = newChain(t, powers{"thief": 36, "old2": 20, "old3": 20, "old4": 20})
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("thief").String(), stake(4)))
	c.do(banktypes.NewMsgSend(account("thief"), account("ghost"), sdk.NewCoins(stake(1))))
	c.blocks(3)
	c.do(plan(c, listOf(listedSet), types.Rules{}))
	c.do(createValidator(t, "ghost", 1))
	move := stakingtypes.NewMsgBeginRedelegate(account("thief").String(), operator("thief").String(), operator("ghost").String(), stake(35))
	_, err := c.app.MsgServiceRouter().Handler(move)(c.state().WithBlockHeight(c.height+1), move)
	require.NoError(t, err)
	c.block()
	return c, c.height
}

func TestTheStakeBehindASeatAnswersForItOnceTheHoldIsOver(t *testing.T) {
	for name, end := range map[string]func(*chain){
		"the update is applied":   func(c *chain) { c.startBeating(powers{"ghost": 1}); c.blocks(10) },
		"the chain changes hands": func(c *chain) { c.startBeating(listedSet); c.until(types.PhaseSwitched) },
	} {
		t.Run(name, func(t *testing.T) {
			c, offence := heldThief(t)
			c.blocks(5)
			end(c)
			require.Nil(t, c.status().HeldSince)
			for c.sets[offence+1].HasAddress(consAddress("thief")) && !c.sets[offence+1].HasAddress(consAddress("ghost")) {
				offence++
			}
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "thief", 40, offence, c.now)
			c.block()
			require.InEpsilon(t, 0.95*35e6, c.worthOf("thief", "ghost").Int64(), 0.001)
			require.InEpsilon(t, 0.95*4e6, c.worthOf("user", "thief").Int64(), 0.001)
		})
	}
}

func TestStakeThatLeftDuringAHoldDoesNotAnswerForSeatsAfterIt(t *testing.T) {
	c, offence := heldThief(t)
	c.startBeating(powers{"ghost": 1})
	c.blocks(15)
	for !c.sets[offence].HasAddress(consAddress("ghost")) {
		offence++
	}
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "thief", 5, offence, c.now)
	c.block()
	require.EqualValues(t, 35e6, c.worthOf("thief", "ghost").Int64())
	require.InEpsilon(t, 0.95*4e6, c.worthOf("user", "thief").Int64(), 0.001)
}

func TestThoseWhoStayPayOnlyTheirOwnShareForDowntimeDuringAHold(t *testing.T) {
	c := newChain(t, powers{"sleeper": 26, "old2": 30, "old3": 30, "old4": 10})
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("sleeper").String(), stake(4)))
	c.do(banktypes.NewMsgSend(account("sleeper"), account("ghost"), sdk.NewCoins(stake(20))))
	c.blocks(3)
	c.do(plan(c, listOf(listedSet), types.Rules{ShedCap: types.Fraction{Denominator: 1}}))
	c.do(createValidator(t, "ghost", 20))
	c.do(stakingtypes.NewMsgBeginRedelegate(account("sleeper").String(), operator("sleeper").String(), operator("ghost").String(), stake(25)))
	c.block()
	c.down["sleeper"] = true
	c.blocks(2 * downtimeWindow)
	require.True(t, c.validator("sleeper").Jailed)
	require.InEpsilon(t, 0.99*4e6, c.worthOf("user", "sleeper").Int64(), 0.001)
}

// An earlier release recorded when a hold began, and not at which height. The offence is from before the hold, and the stake left before that.
func TestAHoldFromBeforeItsHeightWasRecordedBackdatesNoEarlierOffence(t *testing.T) {
	for name, upgraded := range map[string]func(*chain){
		"in the upgrade's block":   func(*chain) {},
		"while it goes on":         func(c *chain) { c.blocks(3) },
		"if it ends in that block": func(c *chain) { c.beating["ghost"] = true; c.block(); require.Nil(c, c.status().HeldSince) },
		"if it ends later":         func(c *chain) { c.blocks(3); c.startBeating(powers{"ghost": 1}); c.blocks(10) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, powers{"thief": 36, "old2": 20, "old3": 20, "old4": 20})
			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("thief").String(), stake(4)))
			c.do(stakingtypes.NewMsgBeginRedelegate(account("user").String(), operator("thief").String(), operator("old2").String(), stake(4)))
			c.do(banktypes.NewMsgSend(account("thief"), account("ghost"), sdk.NewCoins(stake(60))))
			c.blocks(5)
			offence := c.height
			c.do(plan(c, listOf(listedSet), types.Rules{}))
			c.do(createValidator(t, "ghost", 60))
			c.blocks(3)

			store, key := c.state().KVStore(c.app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()[types.StoreKey]), []byte{2}
			var activeSet types.ActiveSet
			c.app.Codec.MustUnmarshal(store.Get(key), &activeSet)
			require.Positive(t, activeSet.HeldFrom)
			activeSet.HeldFrom = 0
			store.Set(key, c.app.Codec.MustMarshal(&activeSet))

			upgraded(c)
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "thief", 36, offence, c.now)
			c.block()
			require.True(t, c.validator("thief").Jailed)
			require.EqualValues(t, 4e6, c.worthOf("user", "old2").Int64())
		})
	}
}

func TestAnUpdateThatWouldStallTheChainStaysHeld(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.down["user"] = true
	c.do(createValidator(t, "user", 70))
	c.blocks(3)
	c.now = c.now.Add(2 * time.Hour)
	c.blocks(5)
	c.requireActive(oldSet)
	require.Contains(t, c.status().Alarm, consAddress("user").String())

	c.do(&types.MsgCancel{Authority: governance})
	c.blocks(5)
	c.requireActive(oldSet)
	restarted := c.reborn(c.height + 1)
	restarted.blocks(5)
	restarted.requireActive(oldSet)

	delete(c.down, "user")
	c.beating["user"] = true
	c.blocks(2)
	require.True(t, c.isActive("user"))
	require.Empty(t, c.status().Alarm)
}
