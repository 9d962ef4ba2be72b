package archive

import (
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	"github.com/cosmos/gogoproto/proto"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
)

// An executed message comes with its response, which is in the result's data, and so under the next header.
type executed struct {
	message  *codectypes.Any
	response []byte
}

type decodable interface {
	proto.Message
	proto.Unmarshaler
}

// is decodes the two, if the message is of that type.
func (e executed) is(message decodable, response proto.Unmarshaler) bool {
	return e.message.TypeUrl == sdk.MsgTypeURL(message) && message.Unmarshal(e.message.Value) == nil && response.Unmarshal(e.response) == nil
}

// executedBy returns a transaction's messages, and those that it ran on behalf of others.
func executedBy(tx, resultData []byte) []executed {
	var raw sdktx.TxRaw
	var body sdktx.TxBody
	var data sdk.TxMsgData
	if raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil || data.Unmarshal(resultData) != nil {
		return nil
	}
	var responses [][]byte
	for _, response := range data.MsgResponses {
		responses = append(responses, response.Value)
	}
	return executedIn(body.Messages, responses)
}

func executedIn(messages []*codectypes.Any, responses [][]byte) (all []executed) {
	if len(responses) != len(messages) { // the SDK leaves out a response that is nil, and then none can be told whose it is
		responses = make([][]byte, len(messages))
	}
	for i, message := range messages {
		var onBehalf authz.MsgExec
		var response authz.MsgExecResponse
		if e := (executed{message, responses[i]}); e.is(&onBehalf, &response) {
			all = append(all, executedIn(onBehalf.Msgs, response.Results)...)
		} else {
			all = append(all, e)
		}
	}
	return all
}

// A delivery is a packet that a message has had the chain receive.
type delivery struct {
	id             PacketID // of its acknowledgement
	sendCommitment []byte
}

// deliveredBy returns the packets that a transaction delivered. A message that repeats a sequence succeeds and does
// nothing, and under IBC v2 its proof is not even looked at. Only its response tells it apart.
func deliveredBy(tx, resultData []byte) (packets []delivery) {
	for _, e := range executedBy(tx, resultData) {
		var receive channeltypes.MsgRecvPacket
		var received channeltypes.MsgRecvPacketResponse
		var receiveV2 channelv2.MsgRecvPacket
		var receivedV2 channelv2.MsgRecvPacketResponse
		switch {
		case e.is(&receive, &received) && received.Result != channeltypes.NOOP:
			p := receive.Packet
			packets = append(packets, delivery{PacketID{true, p.DestinationPort, p.DestinationChannel, p.Sequence}, channeltypes.CommitPacket(p)})
		case e.is(&receiveV2, &receivedV2) && receivedV2.Result == channelv2.SUCCESS:
			p := receiveV2.Packet
			packets = append(packets, delivery{PacketID{true, "", p.DestinationClient, p.Sequence}, channelv2.CommitPacket(p)})
		}
	}
	return packets
}

// repeatedBy reports whether a transaction brought a packet of IBC v2, and its delivery changed nothing.
func repeatedBy(tx *ProvenTx, id PacketID) bool {
	brought := slices.ContainsFunc(executedBy(tx.Bytes, tx.Data), func(e executed) bool {
		var receive channelv2.MsgRecvPacket
		return e.is(&receive, &channelv2.MsgRecvPacketResponse{}) && id == PacketID{true, "", receive.Packet.DestinationClient, receive.Packet.Sequence}
	})
	return brought && !slices.ContainsFunc(deliveredBy(tx.Bytes, tx.Data), func(d delivery) bool { return d.id == id })
}

// SentBy knows the messages that name a channel or a client, and are answered with the packet's sequence.
func (QueriedState) SentBy(tx, resultData []byte) (sends []PacketID) {
	for _, e := range executedBy(tx, resultData) {
		var transfer transfertypes.MsgTransfer
		var transferred transfertypes.MsgTransferResponse
		var send channelv2.MsgSendPacket
		var sent channelv2.MsgSendPacketResponse
		switch {
		case e.is(&transfer, &transferred):
			id := PacketID{Channel: transfer.SourceChannel, Sequence: transferred.Sequence}
			if channeltypes.IsValidChannelID(id.Channel) { // or else it names a client
				id.Port = transfer.SourcePort
			}
			sends = append(sends, id)
		case e.is(&send, &sent):
			sends = append(sends, PacketID{Channel: send.SourceClient, Sequence: sent.Sequence})
		}
	}
	return sends
}
