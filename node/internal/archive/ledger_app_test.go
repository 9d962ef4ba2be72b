package archive

import (
	"errors"
	"maps"
	"slices"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	hostv2 "github.com/cosmos/ibc-go/v10/modules/core/24-host/v2"
	ibctesting "github.com/cosmos/ibc-go/v10/testing"
	ibcmock "github.com/cosmos/ibc-go/v10/testing/mock"
	mockv2 "github.com/cosmos/ibc-go/v10/testing/mock/v2"
	"github.com/stretchr/testify/require"
)

// The other tests make up their own events. This one holds them to a real ibc-go.
func TestEventsAndCommitmentsAreThoseOfIBC(t *testing.T) {
	coordinator := ibctesting.NewCoordinator(t, 2)
	source, destination := coordinator.GetChain(ibctesting.GetChainID(1)), coordinator.GetChain(ibctesting.GetChainID(2))
	path := ibctesting.NewTransferPath(source, destination)
	path.Setup()

	sender := source.SenderAccount.GetAddress().String()
	transfer := transfertypes.NewMsgTransfer(transfertypes.PortID, path.EndpointA.ChannelID, ibctesting.TestCoin,
		sender, sender, destination.GetTimeoutHeight(), 1<<62, "")
	sent := must(source.SendMsgs(slices.Repeat([]sdk.Msg{transfer}, 3)...))
	require.NoError(t, path.EndpointB.UpdateClient())
	received := must(path.EndpointB.RecvPacketWithResult(must(ibctesting.ParseV1PacketFromEvents(sent.Events))))

	requireToBeThoseOfIBC(t, source, sent.Events)
	requireToNameItsSends(t, sent, transfer, transfer, transfer)
	requireToBeThoseOfIBC(t, destination, received.Events)
}

func TestEventsAndCommitmentsAreThoseOfIBCV2(t *testing.T) {
	coordinator := ibctesting.NewCoordinator(t, 2)
	source, destination := coordinator.GetChain(ibctesting.GetChainID(1)), coordinator.GetChain(ibctesting.GetChainID(2))
	idle := ibctesting.NewPath(source, destination)
	idle.SetupClients() // which name no counterparty, though a genesis file may give one a sequence all the same
	source.App.GetIBCKeeper().ChannelKeeperV2.SetNextSequenceSend(source.GetContext(), idle.EndpointA.ClientID, 1)
	path := ibctesting.NewPath(source, destination)
	path.SetupV2()

	sender := source.SenderAccount.GetAddress().String()
	transfer := transfertypes.NewMsgTransfer(transfertypes.PortID, path.EndpointA.ClientID, ibctesting.TestCoin,
		sender, sender, clienttypes.ZeroHeight(), destination.GetTimeoutTimestampSecs(), "")
	sent := must(source.SendMsgs(slices.Repeat([]sdk.Msg{transfer}, 3)...))
	require.NoError(t, path.EndpointB.UpdateClient())
	packet := packetsIn(sent.Events)[0].v2()
	proof, height := source.QueryProof(hostv2.PacketCommitmentKey(packet.SourceClient, packet.Sequence))
	received := must(destination.SendMsgs(channelv2.NewMsgRecvPacket(packet, proof, height, destination.SenderAccount.GetAddress().String())))

	requireToBeThoseOfIBC(t, source, sent.Events)
	requireToNameItsSends(t, sent, transfer, transfer, transfer)
	requireToBeThoseOfIBC(t, destination, received.Events)

	send := channelv2.NewMsgSendPacket(packet.SourceClient, packet.TimeoutTimestamp, sender, packet.Payloads...)
	requireToNameItsSends(t, must(source.SendMsgs(send)), send)
	onBehalf := authz.NewMsgExec(source.SenderAccount.GetAddress(), []sdk.Msg{transfer, send})
	requireToNameItsSends(t, must(source.SendMsgs(&onBehalf)), &onBehalf)
}

func requireToNameItsSends(t *testing.T, result *abci.ExecTxResult, messages ...sdk.Msg) {
	var sends []PacketID
	for _, packet := range packetsIn(result.Events) {
		sends = append(sends, packet.ID)
	}
	require.NotEmpty(t, sends)
	body := must((&sdktx.TxBody{Messages: must(sdktx.SetMsgs(messages))}).Marshal())
	require.Equal(t, sends, QueriedState(nil).SentBy(must((&sdktx.TxRaw{BodyBytes: body}).Marshal()), result.Data))
}

func requireToBeThoseOfIBC(t *testing.T, chain *ibctesting.TestChain, events []abci.Event) {
	ledger, packets := QueriedState(chain.App.Query), packetsIn(events)
	require.NotEmpty(t, packets)
	commitments := map[PacketID][]byte{}
	require.NoError(t, ledger.Commitments(t.Context(), packets[0].ID, func(page map[PacketID][]byte) error {
		maps.Copy(commitments, page)
		return nil
	}))
	require.Len(t, commitments, len(packets))
	for _, packet := range packets {
		require.Equal(t, commitments[packet.ID], packet.commitment())
		require.Equal(t, []ChannelEnd{{packet.ID.Port, packet.ID.Channel, packet.Route}}, must(ledger.Channels(t.Context())))
		if never := packet.ID; !never.isV2() {
			require.Equal(t, packet.Route, must(ledger.RouteOf(t.Context(), packet.ID)))
			never.Sequence += 1000
			_, err := ledger.RouteOf(t.Context(), never)
			require.Error(t, err)
		}
		rebuilt := packet.event()
		require.True(t, slices.ContainsFunc(events, func(event abci.Event) bool {
			attributes := slices.DeleteFunc(slices.Clone(event.Attributes), func(a abci.EventAttribute) bool { return a.Key == "msg_index" })
			return event.Type == rebuilt.Type && len(attributes) == len(rebuilt.Attributes) &&
				!slices.ContainsFunc(attributes, func(a abci.EventAttribute) bool { return !slices.Contains(rebuilt.Attributes, a) })
		}), "ibc-go emitted no %v", rebuilt)
	}
}

// IBC v2 looks for a receipt before it looks at the proof. So anyone can deliver any packet under a
// sequence that has been received, with no proof at all, in a transaction that succeeds.
func TestADeliveryThatChangedNothingProvesNoV2Acknowledgement(t *testing.T) {
	coordinator := ibctesting.NewCoordinator(t, 2)
	source, destination := coordinator.GetChain(ibctesting.GetChainID(1)), coordinator.GetChain(ibctesting.GetChainID(2))
	path := ibctesting.NewPath(source, destination)
	path.SetupV2()
	sender, relayer := source.SenderAccount.GetAddress().String(), destination.SenderAccount.GetAddress().String()
	sent := must(source.SendMsgs(transfertypes.NewMsgTransfer(transfertypes.PortID, path.EndpointA.ClientID, ibctesting.TestCoin,
		sender, sender, clienttypes.ZeroHeight(), destination.GetTimeoutTimestampSecs(), "")))
	require.NoError(t, path.EndpointB.UpdateClient())
	packet := packetsIn(sent.Events)[0].v2()
	proof, height := source.QueryProof(hostv2.PacketCommitmentKey(packet.SourceClient, packet.Sequence))
	received := must(destination.SendMsgs(channelv2.NewMsgRecvPacket(packet, proof, height, relayer)))

	truth := packetsIn(received.Events)[0]
	forged := truth
	forged.Data = []byte("forged")
	repeated, err := destination.SendMsgs(channelv2.NewMsgRecvPacket(forged.v2(), []byte("no proof"), height, relayer))
	require.NoError(t, err)
	require.Zero(t, repeated.Code, "so both of its Merkle proofs hold")

	accepted := func(packet Packet, result []byte) []Packet {
		tx, wanted := &ProvenTx{Bytes: deliveryTx(packet), Data: result}, map[PacketID][]byte{truth.ID: truth.commitment()}
		packets, _ := provenPackets([]Packet{packet}, tx, truth.Route, wanted)
		return packets
	}
	require.Len(t, accepted(truth, received.Data), 1)
	require.Zero(t, len(accepted(forged, repeated.Data)), "the archive took an acknowledgement whose packet was never sent")
}

// An application of ibc-go's own writes no acknowledgement at the delivery, under each version of IBC.
func TestALateAcknowledgementOfIBCIsProvenByItsDelivery(t *testing.T) {
	coordinator := ibctesting.NewCoordinator(t, 2)
	source, destination := coordinator.GetChain(ibctesting.GetChainID(1)), coordinator.GetChain(ibctesting.GetChainID(2))
	classic, v2 := ibctesting.NewPath(source, destination), ibctesting.NewPath(source, destination)
	classic.Setup()
	v2.SetupV2()
	relayer, keeper := destination.SenderAccount.GetAddress().String(), destination.App.GetIBCKeeper()
	check := func(delivery sdk.Msg, reply func(sdk.Context) error) {
		received := must(destination.SendMsgs(delivery))
		body := must((&sdktx.TxBody{Messages: must(sdktx.SetMsgs([]sdk.Msg{delivery}))}).Marshal())
		block := &abci.RequestFinalizeBlock{Height: 1, Txs: [][]byte{must((&sdktx.TxRaw{BodyBytes: body}).Marshal())}}
		emissions := must(emissionsOf(block, &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{received}}))
		require.Len(t, emissions, 1)
		require.True(t, emissions[0].AwaitsReply)
		s := must(openStore(dbm.NewMemDB()))
		require.NoError(t, s.apply(func(c *change) { c.putEmission(emissions[0]) }))

		ctx := destination.GetContext()
		require.NoError(t, reply(ctx))
		acks := packetsIn(ctx.EventManager().ABCIEvents())
		require.Len(t, acks, 1)
		proven, lie, err := s.wasDelivered(acks[0])
		require.NoError(t, errors.Join(lie, err))
		require.True(t, proven)
	}

	timeout := destination.GetTimeoutHeight()
	a, b := classic.EndpointA, classic.EndpointB
	packet := channeltypes.NewPacket(ibcmock.MockAsyncPacketData, must(a.SendPacket(timeout, 0, ibcmock.MockAsyncPacketData)),
		a.ChannelConfig.PortID, a.ChannelID, b.ChannelConfig.PortID, b.ChannelID, timeout, 0)
	proof, height := source.QueryProof(host.PacketCommitmentKey(packet.SourcePort, packet.SourceChannel, packet.Sequence))
	check(channeltypes.NewMsgRecvPacket(packet, proof, height, relayer), func(ctx sdk.Context) error {
		return keeper.ChannelKeeper.WriteAcknowledgement(ctx, packet, ibcmock.MockAcknowledgement)
	})

	destination.GetSimApp().MockModuleV2B.IBCApp.OnRecvPacket = func(sdk.Context, string, string, uint64, channelv2.Payload, sdk.AccAddress) channelv2.RecvPacketResult {
		return channelv2.RecvPacketResult{Status: channelv2.PacketStatus_Async}
	}
	packetV2 := must(v2.EndpointA.MsgSendPacket(source.GetTimeoutTimestampSecs(), mockv2.NewMockPayload(mockv2.ModuleNameA, mockv2.ModuleNameB)))
	proof, height = source.QueryProof(hostv2.PacketCommitmentKey(packetV2.SourceClient, packetV2.Sequence))
	check(channelv2.NewMsgRecvPacket(packetV2, proof, height, relayer), func(ctx sdk.Context) error {
		return keeper.ChannelKeeperV2.WriteAcknowledgement(ctx, packetV2.DestinationClient, packetV2.Sequence, channelv2.NewAcknowledgement([]byte("late")))
	})
}
