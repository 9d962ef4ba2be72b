package audit

import (
	"bytes"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

var packetDoctorings = []doctoring{
	{"both received and refunded", "3.1", "both received", []string{"3.3", "3.5"}, func(s *specimen) {
		timeOut(s, s.transfer(), s.transfer().Acks[0])
	}},
	{"received twice", "3.1", "received 2 times", []string{"3.3", "3.4"}, func(s *specimen) {
		s.extend(s.link(), forgery{tx: txOf(receiptOf(s.transfer())), response: tookEffect})
	}},
	{"refunded twice", "3.1", "cleared 2 times", []string{"3.3"}, func(s *specimen) {
		packet := refunded(s)
		s.extend(packet.From, forgery{tx: txOf(packet.Timeouts[0].Body.(*channeltypes.MsgTimeout)), response: tookEffect})
	}},
	{"a duplicate that pays", "3.1", "changed something", nil, func(s *specimen) {
		s.extend(s.link(), forgery{
			tx: txOf(receiptOf(s.transfer())), response: &channeltypes.MsgRecvPacketResponse{Result: channeltypes.NOOP},
			events: []abci.Event{event("coin_received", "receiver", "anyone", "amount", "1stake")},
		})
	}},
	{"a packet left hanging", "3.2", "neither received nor refunded", nil, hangPacket},
	{"another amount received", "3.3", "not the packet that was sent", []string{"3.1", "3.4"}, func(s *specimen) {
		msg := receiptOf(s.transfer())
		msg.Packet.Data = bytes.Replace(msg.Packet.Data, []byte(`"amount":"`), []byte(`"amount":"9`), 1)
		s.extend(s.link(), forgery{tx: txOf(msg), response: tookEffect})
	}},
	{"another account credited", "3.3", `was credited ""`, nil, func(s *specimen) {
		s.editEvents(s.link(), s.transfer().Receipts[0].Block.Height, "coin_received", "receiver", "a thief")
	}},
	{"a send hidden", "3.3", "sent no packet that matches it", anything, func(s *specimen) {
		s.editEvents(s.main(), s.transfer().Sent.Block.Height, "send_packet", "msg_index", "9")
	}},
	{"received at the deadline", "3.4", "at or past its deadline", anything, func(s *specimen) {
		packet := s.truth.Packets[0]
		for _, p := range s.truth.Packets {
			if p.To == s.link() && len(p.Receipts) > 0 && p.Sent.Packet.TimeoutTimestamp > 0 {
				packet = p
			}
		}
		s.extend(s.link(), forgery{tx: txOf(receiptOf(packet)), response: tookEffect, edit: func(h *cmttypes.Header) {
			h.Time = time.Unix(0, int64(packet.Sent.Packet.TimeoutTimestamp))
		}})
	}},
	{"refunded before the deadline", "3.5", "before the deadline", []string{"3.1", "3.3"}, func(s *specimen) {
		packet := refunded(s)
		msg := *packet.Timeouts[0].Body.(*channeltypes.MsgTimeout)
		msg.ProofHeight.RevisionHeight = 2
		s.extend(packet.From, forgery{tx: txOf(&msg), response: tookEffect})
	}},
	{"refunded on a false proof", "3.5", "does not lead to the signed app hash", []string{"3.1", "3.3"}, func(s *specimen) {
		packet := refunded(s)
		msg := *packet.Timeouts[0].Body.(*channeltypes.MsgTimeout)
		msg.ProofHeight.RevisionHeight++
		s.extend(packet.From, forgery{tx: txOf(&msg), response: tookEffect})
	}},
	{"a gap in an ordered channel", "3.6", "on the ordered channel", []string{"3.1", "3.3", "3.4"}, func(s *specimen) {
		packet := s.packet(func(p *history.Packet) bool { return p.Source().Ordered && len(p.Receipts) > 0 })
		msg := receiptOf(packet)
		msg.Packet.Sequence = uint64(len(packet.Source().Sends) + 2)
		s.extend(packet.To, forgery{tx: txOf(msg), response: tookEffect})
	}},
	{"a sequence restarted", "3.6", "has sequence 1", nil, func(s *specimen) {
		s.extend(s.main(), forgery{events: []abci.Event{nextSend(s.transfer().Source(), []byte("{}"), 1)}})
	}},
	{"an escrow short of a send", "3.7", "where its packets add up to", anything, func(s *specimen) {
		channel := s.transfer().Source()
		s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
			results.Events = append(results.Events, nextSend(channel, s.transfer().Sent.Packet.Data, len(channel.Sends)+1))
		})
	}},
	{"coins burned, and still there", "3.7", "the supply of larkspur-1", nil, func(s *specimen) {
		s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
			results.Events = append(results.Events, event("burn", "amount", "1"+s.main().Denom))
		})
	}},
	{"more minted than inflation allows", "3.7", "where its inflation allows", nil, func(s *specimen) {
		minter := must(bech32.ConvertAndEncode("any", authtypes.NewModuleAddress("mint")))
		s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
			coins := "1000000000000" + s.main().Denom
			results.Events = append(results.Events, event("coinbase", "minter", minter, "amount", coins), event("burn", "amount", coins))
		})
	}},
	{"a packet ignored for over a minute", "3.8", "had a working relayer", anything, func(s *specimen) {
		hangPacket(s)
		s.mark(record.DrainEnded).At = s.truth.Last.Add(70 * time.Second)
	}},
}

func receiptOf(packet *history.Packet) *channeltypes.MsgRecvPacket {
	msg := *packet.Receipts[0].Body.(*channeltypes.MsgRecvPacket)
	return &msg
}

func refunded(s *specimen) *history.Packet {
	return s.packet(func(p *history.Packet) bool { return len(p.Timeouts) > 0 && !p.Source().Ordered })
}

func timeOut(s *specimen, packet *history.Packet, ack *history.Step) {
	proof := ack.Body.(*channeltypes.MsgAcknowledgement)
	msg := &channeltypes.MsgTimeout{Packet: packet.Sent.Packet, ProofHeight: proof.ProofHeight, ProofUnreceived: proof.ProofAcked}
	s.extend(packet.From, forgery{tx: txOf(msg), response: tookEffect})
}

// hangPacket has a client send one more packet, which nobody carries.
func hangPacket(s *specimen) {
	channel := s.transfer().Source()
	s.hang(nextSend(channel, []byte("{}"), len(channel.Sends)+1))
}

func (s *specimen) hang(send abci.Event) {
	tx, height := txOf(&channeltypes.MsgChannelOpenInit{}), lastWhole(s.main()).Height
	s.add(record.Entry{At: s.truth.Last, Tx: &record.Tx{Bytes: tx, Kind: record.Transfer, Due: s.truth.Last}})
	s.add(record.Entry{At: s.truth.Last, Saved: &record.Saved{Tx: record.HashOf(tx), Height: height + 1}})
	s.extend(s.main(), forgery{tx: tx, events: []abci.Event{send}})
}

// editEvents changes an attribute wherever a block has it. No header covers events.
func (s *specimen) editEvents(chain *history.Chain, height int64, kind, key, value string) {
	s.editResults(chain, height, func(results *abci.ResponseFinalizeBlock) {
		events := results.Events
		for _, result := range results.TxResults {
			events = append(events, result.Events...)
		}
		for _, event := range events {
			for i, attribute := range event.Attributes {
				if event.Type == kind && attribute.Key == key {
					event.Attributes[i].Value = value
				}
			}
		}
	})
}
