//go:build e2e

package e2e

import (
	"strings"
	"testing"
	"time"

	"cosmossdk.io/math"
	cmttypes "github.com/cometbft/cometbft/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distribution "github.com/cosmos/cosmos-sdk/x/distribution/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

const leavingScenario = `
name = "leaving"
limit = "30m"
chain = { validators = 2, accounts = 100, state = "1MB", block_time = "250ms", keep_blocks = 0 }
hub = { validators = 3, power = [4000, 3000, 1000], churn = "0s" }
links.chains = 0
couriers.count = 1
relayers = []
`

// TestLeavingTheRealHub leaves a hub in good order, joins it again, and is then let down by it.
func TestLeavingTheRealHub(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, leavingScenario)
	s := &hubStory{Network: n, ctx: ctx}
	s.courier = s.startCourier(t, n.Layout.Process("courier0"), courier.Config{Chain: s.reach(n.Layout.Chain), Provider: s.reach(n.Layout.Hub)})
	founders := s.tip(t).ValidatorsHash
	s.launch(t)
	require.NoError(t, s.Governance.ApprovePlan(ctx, 0, s.consumer))
	s.awaitHandoffs(t, 1)
	underTheHub := s.tip(t)

	for _, chapter := range []struct {
		name string
		play func(*testing.T)
	}{
		{"the hub is paid, and its channel closed", s.leaveCleanly},
		{"an offence from its time is punished after it has stopped the consumer", func(t *testing.T) { s.punishAfterLeaving(t, underTheHub) }},
		{"the chain joins again", s.joinAgain},
		{"a silent hub raises the alarm", s.hubFallsSilent},
		{"so does one that drops the chain", s.hubDropsTheChain},
		{"the chain hands over with the hub gone", func(t *testing.T) {
			for _, node := range s.Layout.Hub.Nodes {
				s.Fleet.Kill(node)
			}
			s.approve(t, &types.StakingTerms{})
			require.Empty(t, s.awaitHandoffs(t, 4).Alarm)
			require.Equal(t, founders, s.tip(t).ValidatorsHash)
		}},
	} {
		if !t.Run(chapter.name, chapter.play) {
			t.Fatalf("the courier's status: %+v", s.courier.Status())
		}
	}
}

func (s *hubStory) launch(t *testing.T) {
	var err error
	s.consumer, err = s.Governance.LaunchConsumer(s.ctx, s.Governance.NewSet())
	require.NoError(t, err)
}

func (s *hubStory) approve(t *testing.T, terms types.Terms) {
	plan, err := types.NewPlan(terms, types.Rules{})
	require.NoError(t, err)
	require.NoError(t, s.Governance.Pass(s.ctx, "Hand the chain over", &types.MsgPlan{Authority: authority, Plan: plan}))
}

func (s *hubStory) awaitStatus(t *testing.T, what string, holds func(*types.QueryStatusResponse) bool) (status *types.QueryStatusResponse) {
	t.Helper()
	s.await(t, what, func() (_ bool, err error) {
		status, err = s.Chains.Status(s.ctx)
		return err == nil && holds(status), err
	})
	return status
}

func (s *hubStory) awaitHandoffs(t *testing.T, count uint64) *types.QueryStatusResponse {
	return s.awaitStatus(t, "the new set signs", func(status *types.QueryStatusResponse) bool {
		return status.Handoffs == count && status.Changeover.Phase == types.PhaseSwitched && status.Height > status.Changeover.HandoffHeight+2
	})
}

func (s *hubStory) awaitAlarm(t *testing.T, saying string) {
	s.awaitStatus(t, "the alarm says "+saying, func(status *types.QueryStatusResponse) bool { return strings.Contains(status.Alarm, saying) })
}

func (s *hubStory) balance(t *testing.T, address string) math.Int {
	answer, err := banktypes.NewQueryClient(s.Chains.Chain).Balance(s.ctx, &banktypes.QueryBalanceRequest{Address: address, Denom: layout.ChainDenom})
	require.NoError(t, err)
	return answer.Balance.Amount
}

// leave returns all that the hub has been sent.
func (s *hubStory) leave(t *testing.T) math.Int {
	s.approve(t, &types.StakingTerms{}) // the hub is owed a share of this proposal's fee, at the least
	link := s.awaitRecord(t, "the chain has left", func(l providertypes.ConsumerRecord) bool { return l.Stage == providertypes.StageLeft }).Record
	own, err := s.Chains.Chain.Channel(s.ctx, ibcclient.ChannelEnd{Port: ccv.ConsumerPortID, ID: link.ChannelId})
	require.NoError(t, err)
	require.Equal(t, channeltypes.CLOSED, own.State)
	s.await(t, "the hub has closed its end", func() (bool, error) {
		end, err := s.Chains.Hub.Channel(s.ctx, ibcclient.ChannelEnd{Port: ccv.ProviderPortID, ID: own.Counterparty.ChannelId})
		return err == nil && end.State == channeltypes.CLOSED, err
	})

	require.True(t, s.balance(t, authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount).String()).IsZero())
	require.True(t, s.balance(t, link.Offboarding.PayoutAccount).IsZero())
	sent := s.balance(t, transfertypes.GetEscrowAddress(s.Chains.HubLink.Transfer.A.Port, s.Chains.HubLink.Transfer.A.ID).String())
	require.True(t, sent.IsPositive())
	return sent
}

func (s *hubStory) leaveCleanly(t *testing.T) {
	sent := s.leave(t)
	voucher := voucherOf(layout.ChainDenom, s.Chains.HubLink.Transfer.B)
	s.await(t, "the hub's largest validator has its half, less tax", func() (bool, error) {
		answer, err := distribution.NewQueryClient(s.Chains.Hub).ValidatorOutstandingRewards(s.ctx,
			&distribution.QueryValidatorOutstandingRewardsRequest{ValidatorAddress: s.Layout.Hub.Nodes[0].Operator().String()})
		return err == nil && answer.Rewards.Rewards.AmountOf(voucher).TruncateInt().GTE(sent.MulRaw(48).QuoRaw(100)), err
	})
}

func (s *hubStory) punishAfterLeaving(t *testing.T, underTheHub *cmttypes.LightBlock) {
	s.stirHub(t) // the hub finds the channel closed when it next has an update to send
	s.await(t, "the hub has stopped the consumer", func() (bool, error) {
		consumer, err := icsprovider.NewQueryClient(s.Chains.Hub).QueryConsumerChain(s.ctx, &icsprovider.QueryConsumerChainRequest{ConsumerId: s.consumer})
		return consumer.GetPhase() == icsprovider.CONSUMER_PHASE_STOPPED.String(), err
	})
	offender := s.Layout.Role(layout.NewNode)[2]
	before := s.onHub(t, offender).Tokens
	s.report(t, doubleVote(t, offender, underTheHub))
	s.await(t, "the hub has jailed the offender", func() (bool, error) { return s.onHub(t, offender).Jailed, nil })
	require.True(t, s.tombstoned(t, offender))
	require.True(t, s.onHub(t, offender).Tokens.LT(before))
}

const maxSilence = 10 * time.Second

func (s *hubStory) joinAgain(t *testing.T) {
	s.launch(t)
	s.approve(t, &providertypes.Terms{
		ConsumerId: s.consumer, ConnectionId: s.Chains.HubLink.A.ConnectionID, TransferChannelId: s.Chains.HubLink.Transfer.A.ID,
		RewardDenoms: []string{layout.ChainDenom}, MaxSilence: maxSilence,
	})
	s.awaitHandoffs(t, 3)
	s.awaitHubsSet(t, func(set *cmttypes.ValidatorSet) bool { return set.Size() == 2 })
}

func (s *hubStory) hubFallsSilent(t *testing.T) {
	before := s.tip(t).ValidatorsHash
	s.Fleet.Pause(s.Layout.Hub.Nodes[0])
	s.awaitAlarm(t, "silent")
	s.waitBlocks(t, 3)
	require.Equal(t, before, s.tip(t).NextValidatorsHash)
	s.Fleet.Resume(s.Layout.Hub.Nodes[0])
	s.awaitStatus(t, "the alarm is over", func(status *types.QueryStatusResponse) bool { return status.Alarm == "" })
}

func (s *hubStory) hubDropsTheChain(t *testing.T) {
	before, owner := s.tip(t).ValidatorsHash, s.Chains.HubLink.B.Sender
	_, err := owner.Submit(s.ctx, &icsprovider.MsgRemoveConsumer{Owner: owner.Address(), ConsumerId: s.consumer})
	require.NoError(t, err)
	s.awaitAlarm(t, "has stopped consumer "+s.consumer)
	s.awaitRisk(t, courier.Stopped)
	require.Equal(t, before, s.tip(t).NextValidatorsHash)
}
