package changeover_test

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/provider/ccv"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

var escrow = transfertypes.GetEscrowAddress("transfer", "channel-0")

func (h *providerStore) providerChannel(record providertypes.ConsumerRecord) channeltypes.Channel {
	channel, _ := h.app.IBCKeeper.ChannelKeeper.GetChannel(h.state(), ccv.ConsumerPort, record.ChannelId)
	return channel
}

// settle ends a link's payments as their acknowledgements would, but for the refund.
func (h *providerStore) settle(record providertypes.ConsumerRecord) {
	for _, sequence := range record.Offboarding.Unacknowledged {
		h.state().KVStore(h.app.CommitMultiStore().(storeKeys).StoreKeysByName()["ibc"]).Delete(host.PacketCommitmentKey("transfer", "channel-0", sequence))
	}
}

func (h *providerStore) phaseOnProvider(record providertypes.ConsumerRecord, phase uint32) *providertypes.MsgReportStopped {
	entry := h.put(providertypes.ProviderStore, providertypes.PhaseKey(record.Terms.ConsumerId), []byte{0, 0, 0, byte(phase), 0, 0, 0, 0})
	return &providertypes.MsgReportStopped{Signer: account("user").String(), RecordId: record.Id, Phase: entry}
}

func TestTheChannelClosesOnceTheProviderIsPaid(t *testing.T) {
	h := switched(t, newSet)
	h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	h.startBeating(oldSet)
	h.block()
	h.until(types.PhaseCommitted)
	h.block()
	h.send(payment(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount))) // something is owed, even if L was a day of payment
	record := h.record().Record
	require.Equal(t, providertypes.StageLeaving, record.Stage)
	require.Zero(t, h.balance(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)))
	require.Len(t, record.Offboarding.Unacknowledged, 1)
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), "have parted")

	paid := h.balance(escrow)
	h.update(powers{"new4": 11})
	h.send(payment(account("friend")))
	h.blocks(12)
	h.requireActive(oldSet)
	require.Equal(t, paid, h.balance(escrow), "the provider has no share of later blocks")
	require.Equal(t, channeltypes.OPEN, h.providerChannel(record).State)

	// The payment comes back, and is sent again.
	h.settle(record)
	h.send(payment(sdk.MustAccAddressFromBech32(record.Offboarding.PayoutAccount)))
	h.blocks(5)
	require.Equal(t, paid+stake(1).Amount.Int64(), h.balance(escrow))
	require.Equal(t, channeltypes.OPEN, h.providerChannel(record).State)

	h.settle(h.record().Record)
	h.block()
	require.Equal(t, providertypes.StageLeft, h.record().Record.Stage)
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(record).State)

	// So is one from the provider's time in power, however late.
	h.send(payment(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)))
	h.blocks(5)
	require.Equal(t, paid+stake(2).Amount.Int64(), h.balance(escrow))
}

func TestAProviderThatNeverAnswersIsLeftAllTheSame(t *testing.T) {
	h := switched(t, newSet)
	h.handOver(listOf(listedSet), listedSet)
	h.now = h.now.Add(24 * time.Hour)
	h.block()
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(h.record().Record).State)
}

func TestOneProviderServesWhileTheNextIsLinked(t *testing.T) {
	h := switched(t, newSet)
	first := h.record().Record
	h.do(plan(t, terms("1"), types.Rules{}))
	h.proveSet("1", listedSet)
	h.deliver(h.packet(first.ChannelId, powers{"new4": 11}.updates()))
	h.update(powers{"listed4": 2})
	h.blocks(2)
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})

	h.complete(powers{"listed1": 1, "listed2": 1, "listed3": 1, "listed4": 2})
	h.settle(h.record().Earlier[0])
	h.down["listed1"] = true
	h.blocks(2 * downtimeWindow)
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(first).State)
	require.EqualValues(t, 1, h.reportsSent(), "downtime is reported to the provider in power")
}

func TestAChainThatLosesItsProviderKeepsItsSetSaysSoAndCanLeave(t *testing.T) {
	for alarm, lose := range map[string]func(*providerStore){
		"has stopped consumer 0": func(h *providerStore) { h.do(h.phaseOnProvider(h.record().Record, phaseStopped)) },
		"has been silent since":  func(h *providerStore) { h.now = h.now.Add(25 * time.Hour) },
		"Expired":                func(h *providerStore) { h.now = h.now.Add(100 * unbonding) },
		"is closed": func(h *providerStore) {
			require.NoError(h, h.app.IBCKeeper.ChannelKeeper.ChanCloseInit(h.state(), ccv.ConsumerPort, h.record().Record.ChannelId))
		},
	} {
		t.Run(alarm, func(t *testing.T) {
			h := switched(t, newSet)
			require.Empty(t, h.status().Alarm)
			lose(h)
			h.blocks(7)
			require.Contains(t, h.status().Alarm, alarm)
			require.Equal(t, 1, h.countEvents("changeover.v1.EventAlarm"))
			h.requireActive(newSet)

			h.handOver(&types.StakingTerms{}, oldSet)
			require.Empty(t, h.status().Alarm)
			h.now = h.now.Add(24 * time.Hour)
			h.block()
			require.Equal(t, providertypes.StageLeft, h.record().Record.Stage)
		})
	}
}

func TestTheAlarmEndsWhenASilentProviderIsHeardAgain(t *testing.T) {
	h := switched(t, newSet)
	h.now = h.now.Add(25 * time.Hour)
	h.block()
	require.NotEmpty(t, h.status().Alarm)
	h.hear()
	h.block()
	require.Empty(t, h.status().Alarm)
}

func TestOnlyAProvenStopIsADrop(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	launched := h.phaseOnProvider(h.record().Record, phaseLaunched)
	require.ErrorIs(t, h.try(launched), providertypes.ErrNotStopped)
	launched.Phase.Value[3] = byte(phaseStopped)
	require.ErrorIs(t, h.try(launched), providertypes.ErrFalseProof)

	h.do(h.phaseOnProvider(h.record().Record, phaseStopped))
	h.startBeating(newSet)
	h.blocks(30)
	h.requireActive(oldSet)
	require.Contains(t, h.status().Gate.Reason, "has stopped")
}

func TestAProviderChannelCanBeClosedOnceItsClientIsRecovered(t *testing.T) {
	h := switched(t, newSet)
	h.now = h.now.Add(100 * unbonding) // the client of the provider expires
	h.handOver(&types.StakingTerms{}, oldSet)
	h.now = h.now.Add(24 * time.Hour)
	h.block()

	h.hear() // as governance's MsgRecoverClient would
	h.blocks(20)
	record := h.record().Record
	err := h.try(channeltypes.NewMsgChannelCloseInit(ccv.ConsumerPort, record.ChannelId, account("user").String()))
	require.Equal(t, channeltypes.CLOSED.String(), h.providerChannel(record).State.String(), "in %s, closing it by hand gives: %v", record.Stage, err)
}
