package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALateRelayerFindsUnclearedV2Packets(t *testing.T) {
	old := newChain(t, time.Hour).start()
	send, ack := testV2Packet(false, 1), testV2Packet(true, 1)
	old.submit([]byte("send 1")) // of the same sequence, on a channel
	sentAt := old.submit([]byte("send 1 v2"))
	old.submit(deliveryTx(ack))
	old.submit([]byte("send 2 v2"))
	old.submit([]byte("clear 2 v2"))
	eventually(t, "a cleared send to go", func() bool { return !must(old.archive.store.holdsPacket(testV2Packet(false, 2).ID)) })
	old.prune()
	joiner := old.snapshot().start(old).complete()
	old.stop()

	// Some relayers ask for a packet by its sequence, and others for all of a client's since a height.
	const sends, acks = "send_packet.packet_source_client='07-tendermint-3'", "write_acknowledgement.packet_dest_client='07-tendermint-3'"
	for query, packet := range map[string]Packet{
		"send_packet.packet_sequence=1 AND " + sends:            send,
		"write_acknowledgement.packet_sequence='1' AND " + acks: ack,
		fmt.Sprint(acks, " AND tx.height>=", sentAt):            ack,
	} {
		txs := joiner.searchTxs(query)
		require.Len(t, txs, 1, query)
		require.Contains(t, txs[0].TxResult.Events, packet.event(), query)
	}
	require.ErrorContains(t, joiner.searchError(fmt.Sprint(sends, " AND tx.height>", sentAt)), errByNameOnly.Error(), "the second send has been cleared")
	require.Empty(t, joiner.searchTxs("send_packet.packet_sequence=1 AND send_packet.packet_src_channel='07-tendermint-3'"))
}

func TestNoLieAboutAV2PacketIsAccepted(t *testing.T) {
	for _, acknowledged := range []bool{false, true} {
		truth := testV2Packet(acknowledged, 1)
		accepted := func(lie func(*Packet)) []Packet {
			packet := testV2Packet(acknowledged, 1)
			lie(&packet)
			packets, _ := provenPackets([]Packet{packet}, &ProvenTx{Bytes: deliveryTx(truth), Data: receivedData}, testV2Route, map[PacketID][]byte{truth.ID: truth.commitment()})
			return packets
		}
		require.Equal(t, []Packet{truth}, accepted(func(p *Packet) { p.Route.CounterpartyChannel = "08-wasm-8" }))
		for name, lie := range map[string]func(*Packet){
			"data":             func(p *Packet) { p.Data = []byte("forged") },
			"timeout":          func(p *Packet) { p.TimeoutTimestamp++ },
			"source port":      func(p *Packet) { p.Envelope.SourcePort = "other" },
			"destination port": func(p *Packet) { p.Envelope.DestinationPort = "other" },
			"version":          func(p *Packet) { p.Envelope.Version = "other" },
			"encoding":         func(p *Packet) { p.Envelope.Encoding = "other" },
			"no envelope":      func(p *Packet) { p.Envelope = nil },
			"not of IBC v2":    func(p *Packet) { p.ID.Port = "transfer" },
		} {
			require.Empty(t, accepted(lie), name)
		}
		if acknowledged {
			require.Empty(t, accepted(func(p *Packet) { p.Acknowledgement = []byte("error") }))
		}
	}
}

func TestAChannelsPacketKeepsNoEnvelope(t *testing.T) {
	truth, padded := testPacket(false, 1), testPacket(false, 1)
	padded.Envelope = &Envelope{Version: "as long as a peer likes"}
	require.Equal(t, []Packet{truth}, must(provenPackets([]Packet{padded}, nil, testRoute, map[PacketID][]byte{truth.ID: truth.commitment()})))
}
