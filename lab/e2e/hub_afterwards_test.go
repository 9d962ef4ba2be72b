//go:build e2e

package e2e

import (
	"bytes"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distribution "github.com/cosmos/cosmos-sdk/x/distribution/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
)

var authority = authtypes.NewModuleAddress(govtypes.ModuleName).String()

func voucherOf(denom string, arrivedOn ibcclient.ChannelEnd) string {
	return transfertypes.NewDenom(denom, transfertypes.NewHop(arrivedOn.Port, arrivedOn.ID)).IBCDenom()
}

func (s *hubStory) skipLinkNeedsACourier(t *testing.T) {
	link := s.Chains.Links[0]
	delivered := func() (bool, error) {
		answer, err := banktypes.NewQueryClient(link.B.Chain).SupplyOf(s.ctx,
			&banktypes.QuerySupplyOfRequest{Denom: voucherOf(layout.ChainDenom, link.Transfer.B)})
		return err == nil && answer.Amount.IsPositive(), err
	}
	_, err := link.A.Sender.Submit(s.ctx, transfertypes.NewMsgTransfer(link.Transfer.A.Port, link.Transfer.A.ID,
		sdk.NewInt64Coin(layout.ChainDenom, 1), link.A.Sender.Address(), link.B.Sender.Address(),
		clienttypes.ZeroHeight(), uint64(time.Now().Add(time.Hour).UnixNano()), ""))
	require.NoError(t, err)

	// The link's own relayer has been running since the switch. The stock client refuses what it can offer.
	s.waitBlocks(t, 40)
	arrived, err := delivered()
	require.NoError(t, err)
	require.False(t, arrived)
	client, err := link.B.Chain.Client(s.ctx, link.B.ClientID)
	require.NoError(t, err)
	require.Less(t, client.Height(), s.handoff)
	trust, err := client.Trust(s.ctx, s.Chains.Chain)
	require.NoError(t, err)
	skip, err := ibcclient.Hop{From: trust, To: s.tip(t)}.Update(client.ID, link.B.Sender.Address())
	require.NoError(t, err)
	_, err = link.B.Sender.Submit(s.ctx, skip)
	require.ErrorContains(t, err, "cant trust new val set")

	c := s.startCourier(t, s.Layout.Process("courier1"), courier.Config{
		Chain: s.reach(s.Layout.Chain), Links: []courier.ChainConfig{s.reach(link.Counterparty)},
	})
	s.await(t, "the link has the handoff header", func() (bool, error) { return s.holdsHandoff(link.B) })
	s.await(t, "the link's relayer has delivered", delivered)
	// It sends the next header too, unless the relayer has already taken the client further.
	s.await(t, "the courier has paid once for each header", func() (bool, error) {
		next, err := link.B.Chain.ClientAsOf(s.ctx, link.B.ClientID, s.handoff+1)
		if err != nil {
			return false, err
		}
		paid, headers := 0, int(1+next.Height()-s.handoff)
		for _, line := range c.Status() {
			paid += line.Paid
		}
		return paid == headers, nil
	})
}

func (s *hubStory) lifeGoesOn(t *testing.T) {
	user, representative := s.Chains.HubLink.A.Sender, s.Layout.Role(layout.OldNode)[0].Operator().String()
	stake := sdk.NewInt64Coin(layout.ChainDenom, 1_000_000_000_000)
	queries := staking.NewQueryClient(s.Chains.Chain)

	t.Run("relayers' queries", func(t *testing.T) {
		params, err := queries.Params(s.ctx, &staking.QueryParamsRequest{})
		require.NoError(t, err)
		require.Equal(t, genesis.UnbondingTime(s.Scenario), params.Params.UnbondingTime)
		require.Positive(t, params.Params.HistoricalEntries)
		height := s.tip(t).Height - 1
		info, err := queries.HistoricalInfo(s.ctx, &staking.QueryHistoricalInfoRequest{Height: height})
		require.NoError(t, err)
		require.Equal(t, height, info.Hist.Header.Height)
	})

	t.Run("governance", func(t *testing.T) {
		params, err := queries.Params(s.ctx, &staking.QueryParamsRequest{})
		require.NoError(t, err)
		params.Params.MaxEntries = 42
		require.NoError(t, s.Governance.Pass(s.ctx, "Allow more entries", &staking.MsgUpdateParams{Authority: authority, Params: params.Params}))
		params, err = queries.Params(s.ctx, &staking.QueryParamsRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 42, params.Params.MaxEntries)
	})

	t.Run("a delegator earns, and changes no set", func(t *testing.T) {
		before := s.tip(t).ValidatorsHash
		_, err := user.Submit(s.ctx, staking.NewMsgDelegate(user.Address(), representative, stake))
		require.NoError(t, err)
		_, err = user.Submit(s.ctx, &banktypes.MsgSend{FromAddress: user.Address(), ToAddress: user.Address(), Amount: sdk.NewCoins(stake)})
		require.NoError(t, err)
		s.waitBlocks(t, 3)

		receipt, err := user.Submit(s.ctx,
			distribution.NewMsgWithdrawDelegatorReward(user.Address(), representative),
			staking.NewMsgUndelegate(user.Address(), representative, stake))
		require.NoError(t, err)
		amount, err := receipt.Attribute(distribution.EventTypeWithdrawRewards, sdk.AttributeKeyAmount)
		require.NoError(t, err)
		earned, err := sdk.ParseCoinsNormalized(amount)
		require.NoError(t, err)
		require.True(t, earned.AmountOf(layout.ChainDenom).IsPositive(), amount)
		require.Equal(t, before, s.tip(t).NextValidatorsHash)
	})

	// By now the hub takes the connection to be the attacker's, whose consumers this validator is not in.
	t.Run("the hub's validators get their share", func(t *testing.T) {
		voucher, validator := voucherOf(layout.ChainDenom, s.Chains.HubLink.Transfer.B), s.Layout.Hub.Nodes[1].Operator().String()
		s.await(t, "the hub has shared out a reward", func() (bool, error) {
			answer, err := distribution.NewQueryClient(s.Chains.Hub).ValidatorOutstandingRewards(s.ctx,
				&distribution.QueryValidatorOutstandingRewardsRequest{ValidatorAddress: validator})
			return err == nil && answer.Rewards.Rewards.AmountOf(voucher).IsPositive(), err
		})
	})
}

func (s *hubStory) hubUpdatesApply(t *testing.T) {
	before := s.tip(t).ValidatorsHash
	s.stirHub(t)
	s.awaitHubsSet(t, func(set *cmttypes.ValidatorSet) bool {
		require.False(t, set.HasAddress(attackersKey.Address()))
		return !bytes.Equal(set.Hash(), before)
	})
}
