package hub

import (
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/x/changeover/hub/types"
)

// longestFarewell bounds how long the provider channel stays open for a hub that does not answer.
const longestFarewell = 24 * time.Hour

// beginLeaving ends the first block that a link's validators did not sign. By
// then the hub's share of every block that they did sign has been set aside.
func (k *Keeper) beginLeaving(ctx sdk.Context, link types.Link) (err error) {
	params := k.consumer.GetConsumerParams(ctx)
	if link.ConsumerParams, err = params.Marshal(); err != nil {
		return err
	}
	link.Validators = nil
	link.Farewell = &types.Farewell{
		// An account of its own keeps a refund from going to the next hub.
		Purse:  sdk.AccAddress(address.Module(types.ModuleName, sdk.Uint64ToBigEndian(link.Id))).String(),
		Denoms: k.consumer.AllowedRewardDenoms(ctx),
	}
	link.Farewell.Began.Height, link.Farewell.Began.Time = ctx.BlockHeight(), ctx.BlockTime()
	k.claimPurse(ctx, purse(link))
	k.payOwed(ctx, link, params)
	attempt(ctx, link, "return to the stakers what the hub cannot be sent", func(ctx sdk.Context) error {
		return k.moveAllBut(ctx, link.Farewell.Denoms, HubRewardsAccount, authtypes.FeeCollectorName)
	})
	return k.enter(ctx, link, types.StageLeaving)
}

// claimPurse makes the purse a plain account. Anyone can work out its address beforehand and put a vesting
// account there, whose one locked coin would fail every payment of the whole balance.
func (k *Keeper) claimPurse(ctx sdk.Context, address sdk.AccAddress) {
	account := k.accounts.GetAccount(ctx, address)
	if account == nil {
		account = k.accounts.NewAccountWithAddress(ctx, address)
	}
	k.accounts.SetAccount(ctx, authtypes.NewBaseAccount(address, nil, account.GetAccountNumber(), 0))
}

// windDown closes the provider channel once the hub has its rewards and reports,
// on which the hub stops the consumer. A payment that comes back is sent again
// at the usual interval, however long after.
func (k *Keeper) windDown(ctx sdk.Context, link types.Link) error {
	var params ccv.ConsumerParams
	if err := params.Unmarshal(link.ConsumerParams); err != nil {
		return err
	}
	farewell := link.Farewell
	if (ctx.BlockHeight()-farewell.Began.Height)%params.BlocksPerDistributionTransmission == 0 {
		k.payOwed(ctx, link, params)
		if err := k.save(ctx, link); err != nil {
			return err
		}
	}
	if link.Stage == types.StageLeft {
		return nil
	}
	k.forgetAnswered(ctx, link, params)
	unfinished := k.sendReports(ctx, link) || len(farewell.Unanswered) > 0 || !k.balance(ctx, purse(link), farewell.Denoms).IsZero()
	if unfinished && ctx.BlockTime().Sub(farewell.Began.Time) < longestFarewell {
		return nil
	}
	// IBC refuses to close a channel whose client has expired, and the chain leaves all the same.
	if !k.consumer.IsChannelClosed(ctx, link.ChannelId) {
		attempt(ctx, link, "close the provider channel", func(ctx sdk.Context) error { return k.consumer.ChanCloseInit(ctx, Port, link.ChannelId) })
	}
	if k.reportsOn(ctx, link.ChannelId) {
		k.forgetReports(ctx)
		k.consumer.DeleteProviderChannel(ctx)
	}
	return k.enter(ctx, link, types.StageLeft)
}

// payOwed sends the hub all that is set aside for it, and notes the payments in the link's farewell.
func (k *Keeper) payOwed(ctx sdk.Context, link types.Link, params ccv.ConsumerParams) {
	k.forgetAnswered(ctx, link, params)
	// Until another hub's share gathers there, what returns to the common account is this one's.
	if client, _ := k.consumer.GetProviderClientID(ctx); client == link.ClientId && k.consumer.GetConsumerId(ctx) == params.ConsumerId {
		attempt(ctx, link, "set aside the hub's rewards", func(ctx sdk.Context) error {
			owed := k.balance(ctx, authtypes.NewModuleAddress(HubRewardsAccount), link.Farewell.Denoms)
			if owed.IsZero() {
				return nil
			}
			return k.bank.SendCoinsFromModuleToAccount(ctx, HubRewardsAccount, purse(link), owed)
		})
	}
	for _, coin := range k.balance(ctx, purse(link), link.Farewell.Denoms) {
		attempt(ctx, link, "pay the hub", func(ctx sdk.Context) error {
			memo, err := ccv.CreateTransferMemo(params.ConsumerId, ctx.ChainID())
			if err != nil {
				return err
			}
			deadline := uint64(ctx.BlockTime().Add(params.TransferTimeoutPeriod).UnixNano())
			payment := transfertypes.NewMsgTransfer(transfertypes.PortID, params.DistributionTransmissionChannel, coin,
				link.Farewell.Purse, params.ProviderFeePoolAddrStr, clienttypes.ZeroHeight(), deadline, memo)
			if err := payment.ValidateBasic(); err != nil {
				return err
			}
			sent, err := k.transfer.Transfer(ctx, payment)
			if err != nil {
				return err
			}
			link.Farewell.Unanswered = append(link.Farewell.Unanswered, sent.Sequence)
			return ctx.EventManager().EmitTypedEvent(&types.EventOwedSent{ConsumerId: link.Terms.ConsumerId, Amount: coin.String()})
		})
	}
}

func (k *Keeper) forgetAnswered(ctx sdk.Context, link types.Link, params ccv.ConsumerParams) {
	link.Farewell.Unanswered = slices.DeleteFunc(link.Farewell.Unanswered, func(sequence uint64) bool {
		return !k.ibc.ChannelKeeper.HasPacketCommitment(ctx, transfertypes.PortID, params.DistributionTransmissionChannel, sequence)
	})
}

func (k *Keeper) balance(ctx sdk.Context, account sdk.AccAddress, denoms []string) (coins sdk.Coins) {
	for _, denom := range slices.Compact(slices.Sorted(slices.Values(denoms))) {
		coins = coins.Add(k.bank.GetBalance(ctx, account, denom))
	}
	return coins
}

func purse(link types.Link) sdk.AccAddress { return sdk.MustAccAddressFromBech32(link.Farewell.Purse) }

// attempt is for steps that depend on the hub, which must never be able to fail a block of a chain that has left it.
func attempt(ctx sdk.Context, link types.Link, what string, step func(sdk.Context) error) {
	trial, keep := ctx.CacheContext()
	if err := step(trial); err != nil {
		ctx.Logger().Error("could not "+what, "module", "x/"+types.ModuleName, "consumer", link.Terms.ConsumerId, "err", err)
		return
	}
	keep()
}
