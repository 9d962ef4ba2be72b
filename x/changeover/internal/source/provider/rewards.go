package provider

import (
	"slices"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/x/changeover/provider/types"
)

// withRewards takes from the plan all that decides what the provider is paid. The rest of the parameters
// come from the consumer's owner on the provider, who can change them after the chain has voted.
func withRewards(params ccv.ConsumerParams, terms types.Terms) ccv.ConsumerParams {
	share := terms.Share()
	params.ConsumerRedistributionFraction = math.LegacyNewDec(share.Denominator - share.Numerator).QuoInt64(share.Denominator).String()
	params.DistributionTransmissionChannel = terms.TransferChannelId
	params.RewardDenoms, params.ProviderRewardDenoms = terms.RewardDenoms, nil
	return params
}

// payStakers begins a block. The last one's fees have been split by now, so all that the fee
// collector holds has just been minted, and that is for the chain's own stakers alone.
func (k *Keeper) payStakers(ctx sdk.Context) error {
	if err := k.moveAllBut(ctx, nil, authtypes.FeeCollectorName, types.LocalRewardsAccount); err != nil {
		return err
	}
	if err := k.democracy.AllocateTokens(ctx); err != nil {
		return err
	}
	return k.community.PassOn(ctx)
}

// splitFees ends a block, and sends the provider its share when that is due.
// Left to itself, ICS would set aside a share of denominations that it never sends.
func (k *Keeper) splitFees(ctx sdk.Context) error {
	if err := k.moveAllBut(ctx, k.consumer.AllowedRewardDenoms(ctx), authtypes.FeeCollectorName, types.LocalRewardsAccount); err != nil {
		return err
	}
	k.consumer.EndBlockRD(ctx)
	return nil
}

// moveAllBut empties one module account into another, apart from some denominations.
func (k *Keeper) moveAllBut(ctx sdk.Context, denoms []string, from, to string) error {
	coins := slices.DeleteFunc(k.bank.GetAllBalances(ctx, authtypes.NewModuleAddress(from)),
		func(coin sdk.Coin) bool { return slices.Contains(denoms, coin.Denom) })
	if len(coins) == 0 {
		return nil
	}
	return k.bank.SendCoinsFromModuleToModule(ctx, from, to, coins)
}
