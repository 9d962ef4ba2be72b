package changeover_test

import (
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/hub"
	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
)

var escrow = transfertypes.GetEscrowAddress("transfer", "channel-0")

func (h *hubStore) providerChannel(link hubtypes.Link) channeltypes.Channel {
	channel, _ := h.app.IBCKeeper.ChannelKeeper.GetChannel(h.state(), ccv.ConsumerPortID, link.ChannelId)
	return channel
}

// settle ends a link's payments as their acknowledgements would, but for the refund.
func (h *hubStore) settle(link hubtypes.Link) {
	for _, sequence := range link.Farewell.Unanswered {
		h.state().KVStore(h.app.CommitMultiStore().(storeKeys).StoreKeysByName()["ibc"]).Delete(host.PacketCommitmentKey("transfer", "channel-0", sequence))
	}
}

func (h *hubStore) phaseOnHub(link hubtypes.Link, phase providertypes.ConsumerPhase) *hubtypes.MsgReportDrop {
	entry := h.put(hubtypes.HubStore, hubtypes.PhaseKey(link.Terms.ConsumerId), []byte{0, 0, 0, byte(phase), 0, 0, 0, 0})
	return &hubtypes.MsgReportDrop{Signer: account("user").String(), LinkId: link.Id, Phase: entry}
}

func TestTheChannelClosesOnceTheHubIsPaid(t *testing.T) {
	h := switched(t, newSet)
	h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	h.startBeating(oldSet)
	h.block()
	h.until(types.PhaseCommitted)
	h.block()
	h.send(payment(authtypes.NewModuleAddress(hub.HubRewardsAccount))) // something is owed, even if L was a day of payment
	link := h.link().Link
	require.Equal(t, hubtypes.StageLeaving, link.Stage)
	require.Zero(t, h.balance(authtypes.NewModuleAddress(hub.HubRewardsAccount)))
	require.Len(t, link.Farewell.Unanswered, 1)
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), "have parted")

	paid := h.balance(escrow)
	h.update(powers{"new4": 11})
	h.send(payment(account("friend")))
	h.blocks(12)
	h.requireSeated(oldSet)
	require.Equal(t, paid, h.balance(escrow), "the hub has no share of later blocks")
	require.Equal(t, channeltypes.OPEN, h.providerChannel(link).State)

	// The payment comes back, and is sent again.
	h.settle(link)
	h.send(payment(sdk.MustAccAddressFromBech32(link.Farewell.Purse)))
	h.blocks(5)
	require.Equal(t, paid+stake(1).Amount.Int64(), h.balance(escrow))
	require.Equal(t, channeltypes.OPEN, h.providerChannel(link).State)

	h.settle(h.link().Link)
	h.block()
	require.Equal(t, hubtypes.StageLeft, h.link().Link.Stage)
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(link).State)

	// So is one from the hub's time in power, however late.
	h.send(payment(authtypes.NewModuleAddress(hub.HubRewardsAccount)))
	h.blocks(5)
	require.Equal(t, paid+stake(2).Amount.Int64(), h.balance(escrow))
}

func TestAHubThatNeverAnswersIsLeftAllTheSame(t *testing.T) {
	h := switched(t, newSet)
	h.handOver(listOf(listedSet), listedSet)
	h.now = h.now.Add(24 * time.Hour)
	h.block()
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(h.link().Link).State)
}

func TestOneHubServesWhileTheNextIsLinked(t *testing.T) {
	h := switched(t, newSet)
	first := h.link().Link
	h.do(plan(t, terms("1"), types.Rules{}))
	h.linkUp("1", listedSet)
	h.deliver(h.packet(first.ChannelId, powers{"new4": 11}.updates()))
	h.update(powers{"listed4": 2})
	h.blocks(2)
	h.requireSeated(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})

	h.complete(powers{"listed1": 1, "listed2": 1, "listed3": 1, "listed4": 2})
	h.settle(h.link().Earlier[0])
	h.down["listed1"] = true
	h.blocks(2 * downtimeWindow)
	require.Equal(t, channeltypes.CLOSED, h.providerChannel(first).State)
	require.EqualValues(t, 1, h.reportsSent(), "downtime is reported to the hub in power")
}

func TestAChainThatLosesItsHubKeepsItsSetSaysSoAndCanLeave(t *testing.T) {
	for alarm, lose := range map[string]func(*hubStore){
		"has stopped consumer 0": func(h *hubStore) { h.do(h.phaseOnHub(h.link().Link, providertypes.CONSUMER_PHASE_STOPPED)) },
		"has been silent since":  func(h *hubStore) { h.now = h.now.Add(25 * time.Hour) },
		"Expired":                func(h *hubStore) { h.now = h.now.Add(100 * unbonding) },
		"is closed": func(h *hubStore) {
			require.NoError(h, h.app.IBCKeeper.ChannelKeeper.ChanCloseInit(h.state(), ccv.ConsumerPortID, h.link().Link.ChannelId))
		},
	} {
		t.Run(alarm, func(t *testing.T) {
			h := switched(t, newSet)
			require.Empty(t, h.status().Alarm)
			lose(h)
			h.blocks(7)
			require.Contains(t, h.status().Alarm, alarm)
			require.Equal(t, 1, h.countEvents("changeover.v1.EventAlarm"))
			h.requireSeated(newSet)

			h.handOver(&types.StakingTerms{}, oldSet)
			require.Empty(t, h.status().Alarm)
			h.now = h.now.Add(24 * time.Hour)
			h.block()
			require.Equal(t, hubtypes.StageLeft, h.link().Link.Stage)
		})
	}
}

func TestTheAlarmEndsWhenASilentHubIsHeardAgain(t *testing.T) {
	h := switched(t, newSet)
	h.now = h.now.Add(25 * time.Hour)
	h.block()
	require.NotEmpty(t, h.status().Alarm)
	h.hear()
	h.block()
	require.Empty(t, h.status().Alarm)
}

func TestOnlyAProvenStopIsADrop(t *testing.T) {
	h := linked(t, newSet, types.Rules{})
	launched := h.phaseOnHub(h.link().Link, providertypes.CONSUMER_PHASE_LAUNCHED)
	require.ErrorIs(t, h.try(launched), hubtypes.ErrNotDropped)
	launched.Phase.Value[3] = byte(providertypes.CONSUMER_PHASE_STOPPED)
	require.ErrorIs(t, h.try(launched), hubtypes.ErrFalseProof)

	h.do(h.phaseOnHub(h.link().Link, providertypes.CONSUMER_PHASE_STOPPED))
	h.startBeating(newSet)
	h.blocks(30)
	h.requireSeated(oldSet)
	require.Contains(t, h.status().Gate.Reason, "has stopped")
}

type storeKeys interface {
	StoreKeysByName() map[string]storetypes.StoreKey
}
