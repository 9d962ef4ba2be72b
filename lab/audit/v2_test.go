package audit

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

var v2TookEffect = &channelv2.MsgRecvPacketResponse{Result: channelv2.SUCCESS}

var v2Doctorings = []doctoring{
	{"a client that stays below L", "2.1", "(07-tendermint-1) had not reached", anything, stickClient},
	{"another counterparty", "2.2", "was given another counterparty", nil, func(s *specimen) {
		channel := s.v2Transfer().Source()
		s.extend(s.main(), forgery{tx: txOf(clientv2.NewMsgRegisterCounterparty(channel.ID, nil, "07-tendermint-9", ""))})
	}},
	{"both received and refunded", "3.1", "both received", []string{"3.3", "3.5"}, func(s *specimen) {
		ack := s.v2Transfer().Acks[0].Body.(*channelv2.MsgAcknowledgement)
		s.extend(s.main(), forgery{tx: txOf(channelv2.NewMsgTimeout(ack.Packet, ack.ProofAcked, ack.ProofHeight, "")), response: v2TookEffect})
	}},
	{"delivered, and refunded on an error acknowledgement", "3.1", "both received", []string{"3.3"}, func(s *specimen) {
		s.extend(s.main(), forgery{tx: txOf(v2ErrorAckOf(s.v2Transfer())), response: v2TookEffect})
	}},
	{"received twice", "3.1", "received 2 times", []string{"3.3", "3.4"}, func(s *specimen) {
		s.extend(s.link(), forgery{tx: txOf(v2ReceiptOf(s.v2Transfer())), response: v2TookEffect})
	}},
	{"refunded twice", "3.1", "cleared 2 times", []string{"3.3"}, func(s *specimen) { s.timeOutAgain(func(*channelv2.MsgTimeout) {}) }},
	{"a duplicate that pays", "3.1", "changed something", nil, func(s *specimen) {
		s.extend(s.link(), forgery{
			tx: txOf(v2ReceiptOf(s.v2Transfer())), response: &channelv2.MsgRecvPacketResponse{Result: channelv2.NOOP},
			events: []abci.Event{event("coin_received", "receiver", "anyone", "amount", "1stake")},
		})
	}},
	{"a packet left hanging", "3.2", "neither received nor refunded", nil, hangV2Packet},
	{"another amount received", "3.3", "not the packet that was sent", []string{"3.1", "3.4"}, func(s *specimen) {
		msg := v2ReceiptOf(s.v2Transfer())
		msg.Packet.Payloads[0].Value = bytes.Replace(msg.Packet.Payloads[0].Value, []byte(`"amount":"`), []byte(`"amount":"9`), 1)
		s.extend(s.link(), forgery{tx: txOf(msg), response: v2TookEffect})
	}},
	{"another payload slipped in", "3.3", "not the packet that was sent", []string{"3.1", "3.4"}, func(s *specimen) {
		msg := v2ReceiptOf(s.v2Transfer())
		msg.Packet.Payloads = append(msg.Packet.Payloads, msg.Packet.Payloads[0])
		s.extend(s.link(), forgery{tx: txOf(msg), response: v2TookEffect})
	}},
	{"an acknowledgement that was never written", "3.3", "its proof is of something else", []string{"3.1"}, func(s *specimen) {
		s.extend(s.main(), forgery{tx: txOf(v2ErrorAckOf(s.v2Transfer())), response: v2TookEffect})
	}},
	{"another account credited", "3.3", `was credited ""`, nil, func(s *specimen) {
		s.editEvents(s.link(), s.v2Transfer().Receipts[0].Block.Height, "coin_received", "receiver", "a thief")
	}},
	{"credited, and answered with an error", "3.3", `not ""`, anything, func(s *specimen) {
		ack := channelv2.NewAcknowledgement(channelv2.ErrorAcknowledgement[:]).Acknowledgement()
		s.editEvents(s.link(), s.v2Transfer().Receipts[0].Block.Height, "write_acknowledgement", "encoded_acknowledgement_hex", hex.EncodeToString(ack))
	}},
	{"a send with another deadline than was signed", "3.3", "sent no packet that matches it", anything, func(s *specimen) {
		packet := v2ReceiptOf(s.v2Transfer()).Packet
		packet.TimeoutTimestamp++
		s.editEvents(s.main(), s.v2Transfer().Sent.Block.Height, "send_packet", "encoded_packet_hex", hex.EncodeToString(must(packet.Marshal())))
	}},
	{"a send with another payload than was signed", "3.3", "sent no packet that matches it", anything, func(s *specimen) {
		sendDirectly(s, []byte("something else"))
	}},
	{"received at the deadline", "3.4", "at or past its deadline", anything, func(s *specimen) { receiveAgainAt(s, 0) }},
	{"refunded before the deadline", "3.5", "before the deadline", []string{"3.1", "3.3"}, func(s *specimen) {
		s.timeOutAgain(func(msg *channelv2.MsgTimeout) { msg.ProofHeight.RevisionHeight = 2 })
	}},
	{"refunded on a false proof", "3.5", "does not lead to the signed app hash", []string{"3.1", "3.3"}, func(s *specimen) {
		s.timeOutAgain(func(msg *channelv2.MsgTimeout) { msg.ProofHeight.RevisionHeight++ })
	}},
	{"a sequence restarted", "3.6", "has sequence 1", nil, func(s *specimen) {
		packet := nextV2Packet(s, []byte("{}"))
		packet.Sequence = 1
		s.extend(s.main(), forgery{events: []abci.Event{v2Send(packet)}})
	}},
	{"an escrow short of a send", "3.7", "on larkspur-1/07-tendermint-", anything, func(s *specimen) {
		s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
			results.Events = append(results.Events, v2Send(nextV2Packet(s, s.v2Transfer().Sent.Packet.Data)))
		})
	}},
	{"a packet ignored for over a minute", "3.8", "had a working relayer", anything, func(s *specimen) {
		hangV2Packet(s)
		s.mark(record.DrainEnded).At = s.truth.Last.Add(70 * time.Second)
	}},
}

func TestADoctoredRecordOfIBCV2Fails(t *testing.T) { requireEachToFail(t, withV2, v2Doctorings) }

func TestEveryCheckOfPacketsIsShownToFailForIBCV2(t *testing.T) {
	for _, check := range packets().Checks {
		require.True(t, slices.ContainsFunc(v2Doctorings, func(d doctoring) bool { return d.check == check.ID }), check.ID)
	}
}

func TestATrueRecordOfIBCV2Passes(t *testing.T) {
	s := copyOf(t, withV2)
	require.Len(t, s.link().ClientsOf(s.main()), 2)
	sendDirectly(s, []byte("{}"))
	require.Empty(t, s.audit().Violations())
}

func TestADeadlineOfIBCV2IsInWholeSeconds(t *testing.T) {
	s := copyOf(t, withV2)
	receiveAgainAt(s, -time.Nanosecond)
	require.False(t, s.fails("3.4"))
}

func TestACounterpartyIsHeldAgainstProvenState(t *testing.T) {
	s := copyOf(t, withV2)
	run := must(s.build())
	run.Main.Channels[s.v2Transfer().Channel].RemoteID = "07-tendermint-9"
	require.Contains(t, fmt.Sprint(Audit(run, nil).Violations()), "no longer has the counterparty")
}

// A link's channel does not stand in for its pair of clients, which must cross the handoff by themselves.
func TestALinkHasCarriedAPacketOnlyOnceEachProtocolHas(t *testing.T) {
	for _, v2 := range []bool{false, true} {
		run := must(copyOf(t, withV2).build())
		require.NotEqual(t, history.Never, run.FirstCarried(run.LastSwitch(), run.Main, run.Linked()[0]))
		run.Packets = slices.DeleteFunc(run.Packets, func(p *history.Packet) bool { return p.Sent.IsV2 == v2 })
		require.Equal(t, history.Never, run.FirstCarried(run.LastSwitch(), run.Main, run.Linked()[0]))
	}
}

// v2Transfer returns a transfer over IBC v2 to the linked chain that was received and acknowledged.
func (s *specimen) v2Transfer() *history.Packet {
	return s.packet(func(p *history.Packet) bool { return p.Sent.IsV2 && p.To == s.link() && len(p.Acks) == 1 })
}

func v2ReceiptOf(packet *history.Packet) *channelv2.MsgRecvPacket {
	msg := *packet.Receipts[0].Body.(*channelv2.MsgRecvPacket)
	msg.Packet.Payloads = slices.Clone(msg.Packet.Payloads)
	return &msg
}

func v2ErrorAckOf(packet *history.Packet) *channelv2.MsgAcknowledgement {
	msg := *packet.Acks[0].Body.(*channelv2.MsgAcknowledgement)
	msg.Acknowledgement = channelv2.NewAcknowledgement(channelv2.ErrorAcknowledgement[:])
	return &msg
}

// receiveAgainAt repeats a receipt in a block whose time is that much after its deadline.
func receiveAgainAt(s *specimen, late time.Duration) {
	msg := v2ReceiptOf(s.v2Transfer())
	msg.Packet.TimeoutTimestamp = uint64(lastWhole(s.link()).Time.Unix() + 2)
	s.extend(s.link(), forgery{tx: txOf(msg), response: v2TookEffect, edit: func(h *cmttypes.Header) {
		h.Time = time.Unix(int64(msg.Packet.TimeoutTimestamp), 0).Add(late)
	}})
}

func (s *specimen) timeOutAgain(edit func(*channelv2.MsgTimeout)) {
	packet := s.packet(func(p *history.Packet) bool { return p.Sent.IsV2 && len(p.Timeouts) > 0 })
	msg := *packet.Timeouts[0].Body.(*channelv2.MsgTimeout)
	edit(&msg)
	s.extend(packet.From, forgery{tx: txOf(&msg), response: v2TookEffect})
}

// nextV2Packet is the one that the chain would send next, with other data and a distant deadline.
func nextV2Packet(s *specimen, data []byte) channelv2.Packet {
	packet := v2ReceiptOf(s.v2Transfer()).Packet
	packet.Sequence, packet.Payloads[0].Value = uint64(len(s.v2Transfer().Source().Sends)+1), data
	packet.TimeoutTimestamp += uint64(time.Hour.Seconds())
	return packet
}

func v2Send(packet channelv2.Packet) abci.Event {
	return event("send_packet", "encoded_packet_hex", hex.EncodeToString(must(packet.Marshal())))
}

// sendDirectly has somebody sign a packet of their own making, and the chain say that it sent one with the given data.
func sendDirectly(s *specimen, data []byte) {
	asked := nextV2Packet(s, []byte("{}"))
	s.extend(s.main(), forgery{
		tx:       txOf(channelv2.NewMsgSendPacket(asked.SourceClient, asked.TimeoutTimestamp, "", asked.Payloads...)),
		response: &channelv2.MsgSendPacketResponse{Sequence: asked.Sequence}, events: []abci.Event{v2Send(nextV2Packet(s, data))},
	})
}

func hangV2Packet(s *specimen) { s.hang(v2Send(nextV2Packet(s, []byte("{}")))) }
