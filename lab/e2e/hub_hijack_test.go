//go:build e2e

package e2e

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

var attackersKey = ed25519.GenPrivKeyFromSecret([]byte("attacker")).PubKey()

// launchAttacker is open to anyone who has one validator on the hub.
func (s *hubStory) launchAttacker(t *testing.T) string {
	id, err := s.Governance.LaunchConsumer(s.ctx, []governance.OptIn{{Validator: s.Layout.Hub.Nodes[0], Key: attackersKey}})
	require.NoError(t, err)
	return id
}

// plan approves a plan and only then launches its consumer, whose id must be the hub's next.
func (s *hubStory) plan(t *testing.T, consumer string) {
	s.consumer = consumer
	require.NoError(t, s.Governance.ApprovePlan(s.ctx, 0, consumer))
	s.awaitRisk(t, courier.NotLaunched)
	launched, err := s.Governance.LaunchConsumer(s.ctx, s.Governance.NewSet())
	require.NoError(t, err)
	require.Equal(t, consumer, launched)
}

func (s *hubStory) awaitRisk(t *testing.T, cause courier.Cause) {
	s.await(t, "the courier says "+string(cause), func() (bool, error) {
		return slices.ContainsFunc(s.courier.Status(), func(line courier.Status) bool { return line.Cause == cause }), nil
	})
}

// stirHub changes the power of the attacker's validator, so that every consumer gets an update.
func (s *hubStory) stirHub(t *testing.T) {
	require.NoError(t, s.Stake.Churn(s.ctx, 1, s.Layout.Hub.Nodes[:1]))
}

func (s *hubStory) hijackBetweenAckAndConfirm(t *testing.T) {
	confirm := s.withhold(&channeltypes.MsgChannelOpenConfirm{})
	s.plan(t, "0")
	s.await(t, "only Confirm is left", func() (bool, error) { return confirm.due.Load(), nil })
	attacker := s.launchAttacker(t)
	s.stirHub(t)

	// The attacker's update arrives before the chain knows whose channel this is.
	s.withhold(&providertypes.MsgReportHijack{})
	link := s.awaitRecord(t, "the attacker's update has arrived", func(l providertypes.ConsumerRecord) bool { return l.ValsetUpdateId > 0 }).Record
	require.True(t, slices.ContainsFunc(link.Validators, func(v types.Validator) bool {
		return bytes.Equal(v.PubKey.GetEd25519(), attackersKey.Bytes())
	}), "the attack should get this far")
	s.waitBlocks(t, 2)
	require.Equal(t, types.PhasePlanned, s.status(t).Changeover.Phase)
	require.Empty(t, s.status(t).Next)

	s.withheld.Store(nil)
	state := s.awaitRecord(t, "the hijack is reported", func(l providertypes.ConsumerRecord) bool { return l.HijackedBy != "" })
	require.Equal(t, attacker, state.Record.HijackedBy)
	require.Empty(t, state.Record.Validators)
	require.Len(t, state.Hijacks, 1)
	require.Equal(t, providertypes.Hijack{
		ChannelId: link.ChannelId, PlannedConsumerId: s.consumer, ActualConsumerId: attacker, Height: state.Hijacks[0].Height,
	}, state.Hijacks[0])
	require.Contains(t, s.status(t).Gate.GetReason(), "to consumer "+attacker)
	s.awaitRisk(t, courier.Hijacked)
	require.ErrorContains(t, s.Governance.ApprovePlan(s.ctx, 0, s.consumer), "launch a new one")
}

func (s *hubStory) hijackBySecondChannel(t *testing.T) {
	proof := s.withhold(&providertypes.MsgProveChannel{})
	s.plan(t, "2")
	s.await(t, "the honest handshake is over", func() (bool, error) { return proof.due.Load(), nil })
	s.launchAttacker(t)

	here, there := s.Chains.HubLink.A, s.Chains.HubLink.B
	_, err := s.Chains.HubLink.OpenChannel(s.ctx, here.Sender, channeltypes.NewMsgChannelOpenInit(ccv.ConsumerPortID, ccv.Version,
		channeltypes.ORDERED, []string{here.ConnectionID}, ccv.ProviderPortID, here.Sender.Address()))
	require.ErrorContains(t, err, providertypes.ErrNotOurChannel.Error())
	_, err = there.Sender.Submit(s.ctx, channeltypes.NewMsgChannelOpenInit(ccv.ProviderPortID, ccv.Version,
		channeltypes.ORDERED, []string{there.ConnectionID}, ccv.ConsumerPortID, there.Sender.Address()))
	require.ErrorContains(t, err, "must be initiated by consumer chain")

	// The channel that the attacker did win is still open, and delivers first if it can.
	stolen := s.awaitRecord(t, "the link can be read", func(providertypes.ConsumerRecord) bool { return true }).Hijacks[0].ChannelId
	before := s.nextReceive(t, stolen)
	s.stirHub(t)
	s.await(t, "the stolen channel has delivered", func() (bool, error) { return s.nextReceive(t, stolen) > before, nil })
	s.withheld.Store(nil)
}

func (s *hubStory) nextReceive(t *testing.T, channel string) uint64 {
	answer, err := channeltypes.NewQueryClient(s.Chains.Chain).NextSequenceReceive(s.ctx,
		&channeltypes.QueryNextSequenceReceiveRequest{PortId: ccv.ConsumerPortID, ChannelId: channel})
	require.NoError(t, err)
	return answer.NextSequenceReceive
}

func (s *hubStory) completeWithoutTheAttacker(t *testing.T) {
	// The relayer refreshes its client every 30 blocks or so, and would cross with no courier if that fell on L.
	relayer := s.Layout.Process("relayer0")
	s.Fleet.Pause(relayer)
	defer s.Fleet.Resume(relayer)
	// From here on two couriers race.
	require.NoError(t, s.Fleet.Start(s.Layout.Process("courier0")))
	status, err := s.Chains.Await(s.ctx, func(status *types.QueryStatusResponse) bool { return status.Changeover.Phase == types.PhaseSwitched })
	require.NoError(t, err)
	s.handoff = status.Changeover.HandoffHeight
	s.awaitHubsSet(t, func(set *cmttypes.ValidatorSet) bool { return set.Size() == len(s.Layout.Role(layout.NewNode)) })

	for height := s.tip(t).Height; height > 0; height-- {
		block, err := s.Chains.Chain.LightBlock(s.ctx, height)
		require.NoError(t, err)
		require.False(t, block.ValidatorSet.HasAddress(attackersKey.Address()), "at height %d", height)
	}
	s.await(t, "the hub's client has the handoff header", func() (bool, error) { return s.holdsHandoff(s.Chains.HubLink.B) })
}

func (s *hubStory) holdsHandoff(host ibcclient.End) (bool, error) {
	client, err := host.Chain.ClientAsOf(s.ctx, host.ClientID, s.handoff)
	return err == nil && client.Height() == s.handoff, err
}
