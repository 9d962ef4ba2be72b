package changeover_test

import (
	"context"
	"errors"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/internal/community"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

// forbid keeps a token out of a module's account.
func (c *chain) forbid(denom, module string) {
	c.app.BankKeeper.AppendSendRestriction(func(_ context.Context, _, to sdk.AccAddress, amount sdk.Coins) (sdk.AccAddress, error) {
		if amount.AmountOf(denom).IsPositive() && to.Equals(authtypes.NewModuleAddress(module)) {
			return to, errors.New("its issuer says no")
		}
		return to, nil
	})
}

func (c *chain) heldBy(module, denom string) int64 {
	return c.app.BankKeeper.GetBalance(c.state(), authtypes.NewModuleAddress(module), denom).Amount.Int64()
}

func TestAFeeInARestrictedTokenDoesNotHaltAConsumer(t *testing.T) {
	for forbidden, staysIn := range map[string]string{
		providertypes.LocalRewardsAccount: authtypes.FeeCollectorName,
		distrtypes.ModuleName:             providertypes.LocalRewardsAccount,
	} {
		t.Run(forbidden, func(t *testing.T) {
			h := switched(t, newSet)
			h.forbid("restricted", forbidden)
			h.collectFees(sdk.NewInt64Coin("free", 1000), sdk.NewInt64Coin("restricted", 1000))
			h.blocks(2)
			require.EqualValues(t, 1000, h.heldBy(staysIn, "restricted"))
			require.EqualValues(t, 1000, h.heldBy(distrtypes.ModuleName, "free"))
			pool, err := h.app.DistrKeeper.FeePool.Get(h.state())
			require.NoError(t, err)
			require.True(t, pool.CommunityPool.AmountOf("restricted").IsZero(), "nobody is owed what x/distribution does not hold")
		})
	}
	t.Run(providertypes.ProviderRewardsAccount, func(t *testing.T) {
		h := switched(t, newSet)
		h.forbid(larkspur.Denom, providertypes.ProviderRewardsAccount)
		h.collectFees(sdk.NewInt64Coin(larkspur.Denom, 1000))
		require.EqualValues(t, 1000, h.heldBy(providertypes.LocalRewardsAccount, larkspur.Denom))
	})
}

func TestATreasuryPassesOverATokenThatItMayNotHold(t *testing.T) {
	const treasury = "gov"
	c := newChain(t, oldSet)
	c.forbid("restricted", treasury)
	c.pour(authtypes.FeeCollectorName, sdk.NewInt64Coin("free", 1000), sdk.NewInt64Coin("restricted", 1000))
	require.NoError(t, community.Treasury{Account: treasury, Bank: c.app.BankKeeper}.Collect(c.state()))
	require.EqualValues(t, 1000, c.heldBy(treasury, "free"))
	require.EqualValues(t, 1000, c.heldBy(authtypes.FeeCollectorName, "restricted"))
}
