package provider

import (
	"errors"
	"slices"
	"time"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// longestOffboarding bounds how long the provider channel stays open for a provider that does not answer.
const longestOffboarding = 24 * time.Hour

// beginLeaving ends the first block that a consumer's validators did not sign. By
// then the provider's share of every block that they did sign has been set aside.
func (k *Keeper) beginLeaving(ctx sdk.Context, record types.ConsumerRecord) error {
	params, err := orZero(ctx, k.consumer.params)
	if err != nil {
		return err
	}
	if record.ConsumerParams, err = params.Marshal(); err != nil {
		return err
	}
	record.Validators = nil
	record.Offboarding = &types.Offboarding{
		// An account of its own keeps a refund from going to the next provider.
		PayoutAccount: sdk.AccAddress(address.Module(types.ModuleName, sdk.Uint64ToBigEndian(record.Id))).String(),
		Denoms:        owedDenoms(record, params),
	}
	record.Offboarding.Began.Height, record.Offboarding.Began.Time = ctx.BlockHeight(), ctx.BlockTime()
	k.claimPayoutAccount(ctx, payoutAccount(record))
	k.payOwed(ctx, record, params)
	k.moveAllBut(ctx, record.Offboarding.Denoms, types.ProviderRewardsAccount, authtypes.FeeCollectorName) // what the provider cannot be sent
	return k.enter(ctx, record, types.StageLeaving)
}

// claimPayoutAccount makes the payout account a plain account. Anyone can work out its address beforehand and put a vesting
// account there, whose one locked coin would fail every payment of the whole balance.
func (k *Keeper) claimPayoutAccount(ctx sdk.Context, address sdk.AccAddress) {
	account := k.accounts.GetAccount(ctx, address)
	if account == nil {
		account = k.accounts.NewAccountWithAddress(ctx, address)
	}
	k.accounts.SetAccount(ctx, authtypes.NewBaseAccount(address, nil, account.GetAccountNumber(), 0))
}

// windDownOneBefore gives the consumers with lower ids a block each, in turn, so that a block's work does not grow with their number.
func (k *Keeper) windDownOneBefore(ctx sdk.Context, id uint64) error {
	turns := int64(id - 1)
	if turns == 0 {
		return nil
	}
	record, err := k.records.Get(ctx, uint64(1+ctx.BlockHeight()%turns))
	if errors.Is(err, collections.ErrNotFound) { // it was given up with its plan
		return nil
	}
	if err != nil || record.Stage < types.StageLeaving {
		return err
	}
	return k.windDown(ctx, record, turns)
}

// windDown closes the provider channel once the provider has its rewards and reports,
// on which the provider stops the consumer. A payment that comes back is sent again
// at the usual interval, however long after. It is called for a consumer once in every so many blocks.
func (k *Keeper) windDown(ctx sdk.Context, record types.ConsumerRecord, every int64) error {
	var params ccv.Params
	if err := params.Unmarshal(record.ConsumerParams); err != nil {
		return err
	}
	offboarding := record.Offboarding
	if (ctx.BlockHeight()-offboarding.Began.Height)%params.BlocksPerDistributionTransmission < every {
		k.payOwed(ctx, record, params)
		if err := k.save(ctx, record); err != nil {
			return err
		}
	}
	if record.Stage == types.StageLeft {
		k.closeChannel(ctx, record)
		return nil
	}
	k.forgetAcknowledged(ctx, record, params)
	reporting, err := k.sendReports(ctx, record, params)
	if err != nil {
		return err
	}
	unfinished := reporting || len(offboarding.Unacknowledged) > 0 || !k.balance(ctx, payoutAccount(record), offboarding.Denoms).IsZero()
	if unfinished && ctx.BlockTime().Sub(offboarding.Began.Time) < longestOffboarding {
		return nil
	}
	k.closeChannel(ctx, record)
	ours, err := k.reportsOn(ctx, record.ChannelId)
	if ours {
		err = errors.Join(err, k.forgetReports(ctx), k.consumer.channel.Remove(ctx))
	}
	if err != nil {
		return err
	}
	return k.enter(ctx, record, types.StageLeft)
}

// closeChannel waits for an active client, as IBC demands. The chain leaves all the same, and closes the channel if governance recovers the client.
func (k *Keeper) closeChannel(ctx sdk.Context, record types.ConsumerRecord) {
	if !k.isClosed(ctx, record.ChannelId) && k.ibc.ClientKeeper.GetClientStatus(ctx, record.ClientId) == exported.Active {
		attempt(ctx, record, "close the provider channel", func(ctx sdk.Context) error { return k.ibc.ChannelKeeper.ChanCloseInit(ctx, Port, record.ChannelId) })
	}
}

// payOwed sends the provider all that is set aside for it, and notes the payments in the consumer's offboarding.
func (k *Keeper) payOwed(ctx sdk.Context, record types.ConsumerRecord, params ccv.Params) {
	k.forgetAcknowledged(ctx, record, params)
	attempt(ctx, record, "set aside the provider's rewards", func(ctx sdk.Context) error {
		client, err := orZero(ctx, k.consumer.client)
		if err != nil {
			return err
		}
		// Until another provider's share gathers there, what returns to the common account is this one's.
		current, err := orZero(ctx, k.consumer.params)
		if err != nil || client != record.ClientId || current.ConsumerId != params.ConsumerId {
			return err
		}
		owed := k.balance(ctx, authtypes.NewModuleAddress(types.ProviderRewardsAccount), record.Offboarding.Denoms)
		if owed.IsZero() {
			return nil
		}
		return k.bank.SendCoinsFromModuleToAccount(ctx, types.ProviderRewardsAccount, payoutAccount(record), owed)
	})
	for _, coin := range k.balance(ctx, payoutAccount(record), record.Offboarding.Denoms) {
		attempt(ctx, record, "pay the provider", func(ctx sdk.Context) error {
			sequence, err := k.sendRewards(ctx, params, payoutAccount(record), coin)
			if err != nil {
				return err
			}
			record.Offboarding.Unacknowledged = append(record.Offboarding.Unacknowledged, sequence)
			return ctx.EventManager().EmitTypedEvent(&types.EventFinalRewardsSent{ConsumerId: record.Terms.ConsumerId, Amount: coin.String()})
		})
	}
}

func (k *Keeper) forgetAcknowledged(ctx sdk.Context, record types.ConsumerRecord, params ccv.Params) {
	record.Offboarding.Unacknowledged = slices.DeleteFunc(record.Offboarding.Unacknowledged, func(sequence uint64) bool {
		return !k.ibc.ChannelKeeper.HasPacketCommitment(ctx, transfertypes.PortID, params.DistributionTransmissionChannel, sequence)
	})
}

func (k *Keeper) balance(ctx sdk.Context, account sdk.AccAddress, denoms []string) (coins sdk.Coins) {
	for _, denom := range slices.Compact(slices.Sorted(slices.Values(denoms))) {
		coins = coins.Add(k.bank.GetBalance(ctx, account, denom))
	}
	return coins
}

func payoutAccount(record types.ConsumerRecord) sdk.AccAddress {
	return sdk.MustAccAddressFromBech32(record.Offboarding.PayoutAccount)
}

// attempt is for steps that depend on the provider, which must never be able to fail a block of a chain that has left it.
func attempt(ctx sdk.Context, record types.ConsumerRecord, what string, step func(sdk.Context) error) {
	trial, keep := ctx.CacheContext()
	if err := step(trial); err != nil {
		ctx.Logger().Error("could not "+what, "module", "x/"+types.ModuleName, "consumer", record.Terms.ConsumerId, "err", err)
		return
	}
	keep()
}
