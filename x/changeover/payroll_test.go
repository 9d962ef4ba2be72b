package changeover_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

func (c *chain) payFees(fees ...sdk.Coin) {
	require.NoError(c, c.app.BankKeeper.MintCoins(c.state(), "mint", sdk.NewCoins(fees...)))
	require.NoError(c, c.app.BankKeeper.SendCoinsFromModuleToModule(c.state(), "mint", authtypes.FeeCollectorName, sdk.NewCoins(fees...)))
}

func TestAFeeInATokenThatPayeesMayNotHoldCostsThemNoOtherPay(t *testing.T) {
	for _, size := range []int{4, 30} {
		set := longList(size)
		c, twin := onAList(t, set), onAList(t, set)
		c.app.BankKeeper.AppendSendRestriction(func(_ context.Context, _, to sdk.AccAddress, amount sdk.Coins) (sdk.AccAddress, error) {
			if amount.AmountOf("restricted").IsPositive() && !c.app.BankKeeper.BlockedAddr(to) && !to.Equals(payroll.Account) {
				return to, errors.New("its issuer says no")
			}
			return to, nil
		})
		c.payFees(sdk.NewInt64Coin("restricted", 1e6))
		c.blocks(8)
		twin.blocks(8)
		for name := range set {
			require.Equal(t, twin.balance(account(name)), c.balance(account(name)))
			require.Equal(t, twin.signer(name).Paid, c.signer(name).Paid)
		}

		c.app.BankKeeper.AppendSendRestriction(func(_ context.Context, from, to sdk.AccAddress, amount sdk.Coins) (sdk.AccAddress, error) {
			if amount.AmountOf("restricted").IsPositive() && from.Equals(payroll.Account) {
				return to, errors.New("its issuer has frozen that account")
			}
			return to, nil
		})
		c.handOver(&types.StakingTerms{}, oldSet)
		require.Zero(t, c.balance(payroll.Account))
	}
}

func TestFeesInEverMoreTokensDoNotMakeLaterBlocksDearer(t *testing.T) {
	set := longList(12)
	c := onAList(t, set)
	for round := range 6 {
		var fees []sdk.Coin
		for i := range 30 {
			fees = append(fees, sdk.NewInt64Coin(fmt.Sprintf("token%dx%d", round, i), 1000))
		}
		c.payFees(fees...)
		c.block()
	}
	c.blocks(4)
	for name := range set {
		paid := c.signer(name).Paid // which is read and written at each of its turns
		require.LessOrEqual(t, len(paid), 32)
		require.Equal(t, c.balance(account(name)), paid.AmountOf(larkspur.Denom).Int64())
	}
}

func TestPayThatWaitsIsPaidAfterAnExportAtAnyBlockOfAHandoff(t *testing.T) {
	c := onAList(t, longList(20))
	c.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	c.startBeating(oldSet)
	c.until(types.PhaseCommitted)
	for ; c.phase() == types.PhaseCommitted; c.block() {
		for _, height := range []int64{1, c.height + 1, c.height + 1000} {
			next := c.reborn(height)
			next.blocks(4)
			require.Zero(t, next.balance(payroll.Account), "from %d to %d", c.height, height)
		}
	}
}

func TestEachCoinIsPaidOnceThroughAbsencesAmendmentsAndExports(t *testing.T) {
	random, everyone := rand.New(rand.NewPCG(39, 22)), longList(24)
	c := onAList(t, everyone)
	want, blocks := map[string]float64{}, 0
	for name := range everyone {
		want[name] = float64(earned(c.signer(name)))
	}
	supply := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom)
	tally := func() {
		was := supply
		supply, blocks = c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom), blocks+1
		for name := range everyone {
			if _, voter := c.sets[c.height-1].GetByAddress(consAddress(name)); voter != nil && !c.down[name] {
				want[name] += float64(supply.Sub(was).Amount.Int64()/2*voter.VotingPower) / float64(c.sets[c.height-1].TotalVotingPower())
			}
		}
	}
	for _, size := range []int{9, 5, 24, 17} {
		for range 10 {
			c.down = map[string]bool{fmt.Sprint("listed", random.IntN(24)): true}
			c.block()
			tally()
		}
		c = c.reborn(c.height + 1)
		tally()
		next := longList(size)
		maps.Copy(next, powers{"listed1": 1 + random.Int64N(400)})
		c.courier = tally
		c.handOver(paidList(next), next)
		tally()
	}
	c.handOver(listOf(powers{"unpaid": 1}), powers{"unpaid": 1})
	tally()
	for name, amount := range want {
		require.LessOrEqual(t, float64(c.balance(account(name))), amount+1, name)
		require.Greater(t, float64(c.balance(account(name))), amount-float64(blocks), "each turn rounds down")
	}
	require.Zero(t, c.balance(payroll.Account))
}
