package hub

import (
	"fmt"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/hub/types"
	changeover "example.org/changeover/x/changeover/types"
)

// source is one consumer on one hub.
type source struct {
	*Keeper
	terms types.Terms
}

// Offer is the launch set with every update folded in, once both are proven to be this consumer's.
func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	link, err := s.linkTo(ctx, s.terms)
	switch {
	case err != nil:
		return nil, err
	case link.ChannelId == "":
		return nil, changeover.ErrNoSetYet.Wrapf("the launch of consumer %s is not proven", s.terms.ConsumerId)
	case link.HijackedBy != "":
		return nil, changeover.ErrNoSetYet.Wrapf("the hub gave %s to consumer %s", link.ChannelId, link.HijackedBy)
	case !link.ChannelProven:
		return nil, changeover.ErrNoSetYet.Wrapf("%s is not proven to be consumer %s's", link.ChannelId, s.terms.ConsumerId)
	}
	// A chain must not join a hub that it can no longer hear. One that has joined keeps its last set.
	if link.Stage != types.StageServing {
		if reason := s.cutOff(ctx, link); reason != "" {
			return nil, changeover.ErrNoSetYet.Wrap(reason)
		}
	}
	return changeover.SetOf(link.Validators), nil
}

func (s source) Alarm(ctx sdk.Context) (string, error) {
	link, err := s.linkTo(ctx, s.terms)
	if err != nil {
		return "", err
	}
	return s.cutOff(ctx, link), nil
}

// cutOff says why no update can be expected on a link, or is empty. The hub
// sends none while its set stays the same, so it is its headers that show it to be there.
func (s source) cutOff(ctx sdk.Context, link types.Link) string {
	if link.Dropped {
		return fmt.Sprintf("the hub has stopped consumer %s", s.terms.ConsumerId)
	}
	if s.consumer.IsChannelClosed(ctx, link.ChannelId) {
		return fmt.Sprintf("the provider channel, %s, is closed", link.ChannelId)
	}
	clients := s.ibc.ClientKeeper
	if status := clients.GetClientStatus(ctx, link.ClientId); status != exported.Active {
		return fmt.Sprintf("the client of the hub, %s, is not active but %s", link.ClientId, status)
	}
	nanoseconds, err := clients.GetClientTimestampAtHeight(ctx, link.ClientId, clients.GetClientLatestHeight(ctx, link.ClientId))
	if heard := time.Unix(0, int64(nanoseconds)).UTC(); err != nil || ctx.BlockTime().Sub(heard) > s.terms.Silence() {
		return "the hub has been silent since " + heard.Format(time.RFC3339)
	}
	return ""
}

func (s source) Seated(ctx sdk.Context, set handoff.Set) error {
	if err := s.listValidators(ctx, set); err != nil {
		return err
	}
	link, err := s.linkTo(ctx, s.terms)
	if err != nil {
		return err
	}
	link.SeatedUpdateId = link.UpdateId
	return s.save(ctx, link)
}

// Reckon pays the chain's own stakers, who stay on as its representatives, and
// counts which of the hub's validators missed the last commit.
func (s source) Reckon(ctx sdk.Context) error {
	if err := s.payStakers(ctx); err != nil {
		return err
	}
	return s.countAbsences(ctx)
}

// Judge has nothing to do. The hub punishes only on the evidence itself, which
// the application never sees; a courier takes it there from the block.
func (source) Judge(sdk.Context) error { return nil }

// PayBonus adds to the hub's rewards, which it shares by power among all its
// validators: it has no way to be told who signed.
func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, _ handoff.Set) (sdk.DecCoins, error) {
	var bonus sdk.Coins
	for _, coin := range amount {
		if slices.Contains(s.consumer.AllowedRewardDenoms(ctx), coin.Denom) {
			bonus = bonus.Add(coin)
		}
	}
	return sdk.NewDecCoinsFromCoins(bonus...), s.community.Distribution.DistributeFromFeePool(ctx, bonus, authtypes.NewModuleAddress(HubRewardsAccount))
}
