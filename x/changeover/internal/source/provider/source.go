package provider

import (
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

// source is one consumer on one provider.
type source struct {
	*Keeper
	terms types.Terms
}

// Offer is the launch set with every update folded in, once both are proven to be this consumer's.
func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	record, err := s.recordFor(ctx, s.terms)
	switch {
	case err != nil:
		return nil, err
	case record.ChannelId == "":
		return nil, changeover.ErrNoSetYet.Wrapf("the launch of consumer %s is not proven", s.terms.ConsumerId)
	case record.HijackedBy != "":
		return nil, changeover.ErrNoSetYet.Wrapf("the provider gave %s to consumer %s", record.ChannelId, record.HijackedBy)
	case !record.ChannelProven:
		return nil, changeover.ErrNoSetYet.Wrapf("%s is not proven to be consumer %s's", record.ChannelId, s.terms.ConsumerId)
	}
	// A chain must not join a provider that it can no longer hear. One that has joined keeps its last set.
	if record.Stage != types.StageServing {
		if reason := s.cutOff(ctx, record); reason != "" {
			return nil, changeover.ErrNoSetYet.Wrap(reason)
		}
		return changeover.SetOf(record.Validators), nil
	}
	return withoutRefusedKeys(ctx, changeover.SetOf(record.Validators)), nil
}

// withoutRefusedKeys leaves out the keys that CometBFT would not take, if the others are a quorum.
// To hold the whole set for one validator's key would keep the jailed and the unbonded in power.
func withoutRefusedKeys(ctx sdk.Context, set handoff.Set) handoff.Set {
	if set.Validate() != nil {
		return set
	}
	usable := slices.DeleteFunc(slices.Clone(set), func(m handoff.Member) bool { return changeover.CheckSet(ctx, handoff.Set{m}) != nil })
	if set.HasQuorum(usable.Addresses()) {
		return usable
	}
	return set
}

func (s source) Alarm(ctx sdk.Context) (string, error) {
	record, err := s.recordFor(ctx, s.terms)
	if err != nil {
		return "", err
	}
	return s.cutOff(ctx, record), nil
}

// cutOff says why no update can be expected on a consumer, or is empty. The provider
// sends none while its set stays the same, so it is its headers that show it to be there.
func (s source) cutOff(ctx sdk.Context, record types.ConsumerRecord) string {
	if record.Stopped {
		return fmt.Sprintf("the provider has stopped consumer %s", s.terms.ConsumerId)
	}
	if s.isClosed(ctx, record.ChannelId) {
		return fmt.Sprintf("the provider channel, %s, is closed", record.ChannelId)
	}
	clients := s.ibc.ClientKeeper
	if status := clients.GetClientStatus(ctx, record.ClientId); status != exported.Active {
		return fmt.Sprintf("the client of the provider, %s, is not active but %s", record.ClientId, status)
	}
	nanoseconds, err := clients.GetClientTimestampAtHeight(ctx, record.ClientId, clients.GetClientLatestHeight(ctx, record.ClientId))
	if heard := time.Unix(0, int64(nanoseconds)).UTC(); err != nil || ctx.BlockTime().Sub(heard) > s.terms.Silence() {
		return "the provider has been silent since " + heard.Format(time.RFC3339)
	}
	return ""
}

func (s source) Activated(ctx sdk.Context, set handoff.Set) error {
	if err := s.listValidators(ctx, set); err != nil {
		return err
	}
	record, err := s.recordFor(ctx, s.terms)
	if err != nil {
		return err
	}
	record.ActiveValsetUpdateId = record.ValsetUpdateId
	return s.save(ctx, record)
}

// HandleLastCommit pays the chain's own stakers, who stay on as its representatives, and
// counts which of the provider's validators missed the last commit.
func (s source) HandleLastCommit(ctx sdk.Context, commit changeover.LastCommit) error {
	ctx = commit.Unexcused(ctx)
	if err := s.payStakers(ctx); err != nil {
		return err
	}
	ctx, err := s.withAbsences(ctx, commit.Gone)
	if err != nil {
		return err
	}
	return s.countAbsences(ctx)
}

// withAbsences has those who are gone miss the last commit, as they would if they had not been shed. The
// provider pays its whole set, and a report of downtime is all that a consumer can tell it of a member.
func (s source) withAbsences(ctx sdk.Context, gone handoff.AddressSet) (sdk.Context, error) {
	votes := slices.Clone(ctx.VoteInfos())
	if len(gone) == 0 || len(votes) == 0 {
		return ctx, nil
	}
	record, err := s.recordFor(ctx, s.terms)
	voters := handoff.AddressSet{}
	for _, vote := range votes {
		voters[changeover.AddressOf(vote.Validator.Address)] = true
	}
	for _, m := range changeover.SetOf(record.Validators).Only(gone).Without(voters) {
		started, unread := s.downtime.Has(ctx, m.Address)
		if err = errors.Join(err, unread); started { // or another source has shed it, and this one has never seated it
			votes = append(votes, abci.VoteInfo{Validator: abci.Validator{Address: m.Address[:], Power: m.Power}, BlockIdFlag: cmtproto.BlockIDFlagAbsent})
		}
	}
	return ctx.WithVoteInfos(votes), err
}

// HandleEvidence has nothing to do. The provider punishes only on the evidence itself, which
// the application never sees; a courier takes it there from the block.
func (source) HandleEvidence(sdk.Context) error { return nil }

// PayBonus adds to the provider's rewards, which it shares by power among all its
// validators: it has no way to be told who signed.
func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, _ handoff.Set) (sdk.DecCoins, error) {
	denoms, account, err := s.rewards(ctx)
	if err != nil {
		return nil, err
	}
	bonus := slices.DeleteFunc(slices.Clone(amount), func(coin sdk.Coin) bool { return !slices.Contains(denoms, coin.Denom) })
	return sdk.NewDecCoinsFromCoins(bonus...), s.community.Distribution.DistributeFromFeePool(ctx, bonus, account)
}

// PaidDenoms are those that the provider takes.
func (s source) PaidDenoms(ctx sdk.Context) ([]string, error) {
	denoms, _, err := s.rewards(ctx)
	return denoms, err
}

// rewards says in what the provider is paid, and where that waits.
func (s source) rewards(ctx sdk.Context) (denoms []string, account sdk.AccAddress, _ error) {
	params, paramsErr := orZero(ctx, s.consumer.params)
	record, err := s.recordFor(ctx, s.terms)
	if record.Offboarding != nil { // it is for an overlap, and another provider may be in power
		return record.Offboarding.Denoms, payoutAccount(record), nil
	}
	return params.PaidDenoms(), authtypes.NewModuleAddress(types.ProviderRewardsAccount), errors.Join(paramsErr, err)
}
