package changeover_test

import (
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/ccv/consumer"
	"example.org/changeover/x/changeover/types"
)

func (h *providerStore) reports() *consumer.QueryThrottleStateResponse {
	state, err := h.keeper().ConsumerModule().QueryThrottleState(h.state(), nil)
	require.NoError(h, err)
	return state
}

func (h *providerStore) consumerParams() ccv.Params {
	answer, err := h.keeper().ConsumerModule().QueryParams(h.state(), nil)
	require.NoError(h, err)
	return answer.Params
}

// acknowledge makes the provider's acknowledgement of the report that travels.
func (h *providerStore) acknowledge(ack channeltypes.Acknowledgement) sdk.Msg {
	state, channelID := h.reports(), h.record().Record.ChannelId
	deadline := state.SlashRecord.SendTime.Add(h.consumerParams().CcvTimeoutPeriod)
	packet := channeltypes.NewPacket(state.PacketDataQueue[0].Report.Packet(), h.reportsSent(),
		ccv.ConsumerPort, channelID, ccv.ProviderPort, channelID, clienttypes.ZeroHeight(), uint64(deadline.UnixNano()))
	entry := h.put("ibc", host.PacketAcknowledgementKey(ccv.ProviderPort, channelID, packet.Sequence), channeltypes.CommitAcknowledgement(ack.Acknowledgement()))
	return channeltypes.NewMsgAcknowledgement(packet, ack.Acknowledgement(), entry.Proof, heightOf(entry), account("user").String())
}

func result(bytes ...byte) channeltypes.Acknowledgement {
	return channeltypes.NewResultAcknowledgement(bytes)
}

func twoReported(t *testing.T) *providerStore {
	h := switched(t, newSet)
	h.down["new3"], h.down["new4"] = true, true
	h.blocks(3 * downtimeWindow)
	require.Len(t, h.reports().PacketDataQueue, 2)
	require.EqualValues(t, 1, h.reportsSent())
	return h
}

func TestReportsTravelOneAtATime(t *testing.T) {
	h := twoReported(t)
	unknown := h.acknowledge(result(9))
	undone, _ := h.state().CacheContext() // IBC has written by the time it asks the module
	_, err := h.app.MsgServiceRouter().Handler(unknown)(undone, unknown)
	require.ErrorContains(t, err, "broken the protocol")
	h.do(h.acknowledge(result(ccv.Handled)))
	h.block()
	require.EqualValues(t, 2, h.reportsSent())
	h.do(h.acknowledge(result(ccv.Accepted)))
	h.blocks(3 * downtimeWindow)
	require.EqualValues(t, 2, h.reportsSent())
	require.Empty(t, h.reports().PacketDataQueue)
	require.Nil(t, h.reports().SlashRecord)
}

func TestAReportThatIsPutOffIsSentAgainAfterTheDelay(t *testing.T) {
	h := twoReported(t)
	before := h.reports()
	h.do(h.acknowledge(result(ccv.PutOff)))
	h.blocks(5)
	require.EqualValues(t, 1, h.reportsSent())
	h.now = before.SlashRecord.SendTime.Add(h.consumerParams().RetryDelayPeriod)
	h.blocks(5)
	require.EqualValues(t, 2, h.reportsSent())
	require.Equal(t, before.PacketDataQueue, h.reports().PacketDataQueue)
}

func TestARefusedReportClosesTheChannel(t *testing.T) {
	h := twoReported(t)
	h.do(h.acknowledge(channeltypes.NewErrorAcknowledgement(channeltypes.ErrInvalidPacket)))
	end, _ := h.app.IBCKeeper.ChannelKeeper.GetChannel(h.state(), ccv.ConsumerPort, h.record().Record.ChannelId)
	require.Equal(t, channeltypes.CLOSED, end.State)
}

func TestOnlyGovernanceChangesTheConsumersParameters(t *testing.T) {
	h := switched(t, newSet)
	change := &consumer.MsgUpdateParams{Authority: account("user").String(), Params: h.consumerParams()}
	require.ErrorContains(t, h.try(change), "unauthorized")
	change.Authority, change.Params.BlocksPerDistributionTransmission = h.app.StakingKeeper.GetAuthority(), 0
	require.ErrorContains(t, h.try(change), "must be positive")
	change.Params.BlocksPerDistributionTransmission = 7
	h.do(change)
	require.Equal(t, change.Params, h.consumerParams())
}

// The SDK passes over a module that has no section in the genesis file.
func TestAChainWhoseGenesisHadNoConsumerSectionServesAProvider(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	require.NoError(t, h.app.Store(ccv.ModuleName).OpenKVStore(h.state()).Delete([]byte{ccv.ParamsKey}))
	module := h.keeper().ConsumerModule()
	h.startBeating(newSet)
	assert.NotPanics(t, func() {
		require.Equal(t, module.DefaultGenesis(h.app.Codec), module.ExportGenesis(h.state(), h.app.Codec))
	})
	h.until(types.PhaseSwitched)
	h.blocks(2)
	require.Equal(t, "0", h.consumerParams().ConsumerId)
}

func TestARewardCoinWhoseNameWouldFailABlockIsRefused(t *testing.T) {
	h := switched(t, newSet)
	change := &consumer.MsgUpdateParams{Authority: governance, Params: h.consumerParams()}
	change.Params.DistributionTransmissionChannel, change.Params.ProviderRewardDenoms = "", []string{strings.Repeat("a", 120)}
	refusal := h.try(change)
	require.NotPanics(t, func() { h.block() })
	require.ErrorContains(t, refusal, "invalid denom")
}

func TestAnExportKeepsAConsumerWhoseParametersLeftEnabledOut(t *testing.T) {
	h := switched(t, newSet)
	change := &consumer.MsgUpdateParams{Authority: governance, Params: h.consumerParams()}
	change.Params.Enabled = false
	h.do(change)
	h.block()
	h.restartFromExport()
	paid := h.paidToProvider()
	h.collectFees(stake(4))
	h.blocks(20)
	require.Greater(t, h.paidToProvider(), paid)
}

func TestBlocksMissedUnderAProviderDoNotCountUnderStaking(t *testing.T) {
	h := switched(t, powers{"new1": 50, "new2": 40, "old4": 10})
	h.blocks(downtimeWindow)
	h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	h.down["old4"] = true
	h.blocks(5)
	h.startBeating(oldSet)
	h.until(types.PhaseSwitched)
	h.blocks(downtimeWindow/2 - 1)
	require.False(t, h.validator("old4").Jailed)
	h.blocks(3)
	require.True(t, h.validator("old4").Jailed)
}

func TestBlocksMissedUnderStakingDoNotCountUnderAProvider(t *testing.T) {
	next := powers{"new1": 50, "new2": 40, "old4": 10}
	h := awaitingReadiness(t, next, types.Rules{})
	h.down["old4"] = true
	h.startBeating(next)
	h.until(types.PhaseSwitched)
	require.Zero(t, h.askSigningInfo("old4").MissedBlocksCounter)
	require.Positive(t, must(h.app.SlashingKeeper.GetValidatorSigningInfo(h.state(), consAddress("old4"))).MissedBlocksCounter)
}
