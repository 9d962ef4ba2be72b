package provider

import (
	"errors"
	"slices"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"

	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// withRewards takes from the plan all that decides what the provider is paid. The rest of the parameters
// come from the consumer's owner on the provider, who can change them after the chain has voted.
func withRewards(params ccv.Params, terms types.Terms) ccv.Params {
	share := terms.Share()
	params.ConsumerRedistributionFraction = math.LegacyNewDec(share.Denominator - share.Numerator).QuoInt64(share.Denominator).String()
	params.DistributionTransmissionChannel = terms.TransferChannelId
	params.RewardDenoms, params.ProviderRewardDenoms = terms.RewardDenoms, nil
	return params
}

// payStakers begins a block. The last one's fees have been split by now, so all that the fee
// collector holds has just been minted, and that is for the chain's own stakers alone.
func (k *Keeper) payStakers(ctx sdk.Context) error {
	k.moveAllBut(ctx, nil, authtypes.FeeCollectorName, types.LocalRewardsAccount)
	if err := k.shareByStake(ctx); err != nil {
		return err
	}
	return k.community.PassOn(ctx)
}

// shareByStake gives the chain's own rewards to its bonded validators, less the community's tax. They sign nothing, so x/distribution would pay them nothing.
func (k *Keeper) shareByStake(ctx sdk.Context) error {
	rewards := sdk.NewDecCoinsFromCoins(k.moveAllBut(ctx, nil, types.LocalRewardsAccount, distrtypes.ModuleName)...)
	distribution := k.community.Distribution
	tax, errTax := distribution.GetCommunityTax(ctx)
	validators, bonded, errValidators := community.Stakers(ctx, k.staking)
	pool, errPool := distribution.FeePool.Get(ctx)
	if err := errors.Join(errTax, errValidators, errPool); err != nil {
		return err
	}
	if bonded.IsZero() {
		validators = nil
	}
	afterTax := rewards.MulDecTruncate(math.LegacyOneDec().Sub(tax))
	for _, validator := range validators {
		share := afterTax.MulDecTruncate(validator.GetTokens().ToLegacyDec().QuoTruncate(bonded.ToLegacyDec()))
		if err := distribution.AllocateTokensToValidator(ctx, validator, share); err != nil {
			return err
		}
		rewards = rewards.Sub(share)
	}
	pool.CommunityPool = pool.CommunityPool.Add(rewards...)
	return distribution.FeePool.Set(ctx, pool)
}

// splitFees ends a block. It sets aside the provider's share, rounded up, of the denominations in which that is paid.
func (k *Keeper) splitFees(ctx sdk.Context, params ccv.Params) error {
	keptShare, err := params.KeptShare()
	if err != nil {
		return err
	}
	fees := k.balance(ctx, authtypes.NewModuleAddress(authtypes.FeeCollectorName), params.PaidDenoms())
	kept, _ := sdk.NewDecCoinsFromCoins(fees...).MulDec(keptShare).TruncateDecimal()
	community.Move(ctx, k.bank, authtypes.FeeCollectorName, types.ProviderRewardsAccount, fees.Sub(kept...))
	k.moveAllBut(ctx, nil, authtypes.FeeCollectorName, types.LocalRewardsAccount)
	return nil
}

// payProvider sends what has been set aside, when that is due. What cannot be sent waits for the next time.
func (k *Keeper) payProvider(ctx sdk.Context, record types.ConsumerRecord, params ccv.Params) error {
	last, err := orZero(ctx, k.consumer.lastPayment)
	if err != nil || ctx.BlockHeight()-last.Height < params.BlocksPerDistributionTransmission {
		return err
	}
	account, paid := authtypes.NewModuleAddress(types.ProviderRewardsAccount), sdk.Coins{}
	for _, coin := range k.balance(ctx, account, owedDenoms(record, params)) { // each by itself, so that one which cannot be sent holds up no other
		attempt(ctx, record, "pay the provider", func(ctx sdk.Context) error {
			_, err := k.sendRewards(ctx, params, account, coin)
			if err == nil {
				paid = paid.Add(coin)
			}
			return err
		})
	}
	ctx.EventManager().EmitEvent(sdk.NewEvent("fee_distribution", sdk.NewAttribute("provider_amount", paid.String())))
	return k.consumer.lastPayment.Set(ctx, ccv.LastPayment{Height: ctx.BlockHeight()})
}

func (k *Keeper) sendRewards(ctx sdk.Context, params ccv.Params, from sdk.AccAddress, coin sdk.Coin) (sequence uint64, err error) {
	memo, err := ccv.RewardsMemo(params.ConsumerId, ctx.ChainID())
	if err != nil {
		return 0, err
	}
	deadline := uint64(ctx.BlockTime().Add(params.TransferTimeoutPeriod).UnixNano())
	payment := transfertypes.NewMsgTransfer(transfertypes.PortID, params.DistributionTransmissionChannel, coin,
		from.String(), params.ProviderFeePoolAddrStr, clienttypes.ZeroHeight(), deadline, memo)
	if err := payment.ValidateBasic(); err != nil {
		return 0, err
	}
	sent, err := k.transfer.Transfer(ctx, payment)
	if err != nil {
		return 0, err
	}
	return sent.Sequence, k.keepSent(ctx, payment.SourcePort, payment.SourceChannel, sent.Sequence)
}

// moveAllBut empties one module account into another, apart from some denominations and any that the bank refuses. It returns what went.
func (k *Keeper) moveAllBut(ctx sdk.Context, denoms []string, from, to string) sdk.Coins {
	coins := slices.DeleteFunc(k.bank.GetAllBalances(ctx, authtypes.NewModuleAddress(from)),
		func(coin sdk.Coin) bool { return slices.Contains(denoms, coin.Denom) })
	return community.Move(ctx, k.bank, from, to, coins)
}
