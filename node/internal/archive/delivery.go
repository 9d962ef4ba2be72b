package archive

import (
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
)

// A delivery is a packet that a message has had the chain receive.
type delivery struct {
	id             PacketID // of its acknowledgement
	sendCommitment []byte
}

// deliveredBy returns the packets that a transaction delivered. A message that repeats a sequence succeeds and does
// nothing, and under IBC v2 its proof is not even looked at. Only its response, in the result's data, tells it apart.
func deliveredBy(tx, resultData []byte) []delivery {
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
	return deliveredIn(body.Messages, responses)
}

func deliveredIn(messages []*codectypes.Any, responses [][]byte) []delivery {
	if len(responses) != len(messages) { // the SDK leaves out a response that is nil, and then none can be told whose it is
		responses = make([][]byte, len(messages))
	}
	var packets []delivery
	for i, message := range messages {
		var receive channeltypes.MsgRecvPacket
		var receiveV2 channelv2.MsgRecvPacket
		var onBehalf authz.MsgExec
		switch {
		case message.TypeUrl == sdk.MsgTypeURL(&receive) && receive.Unmarshal(message.Value) == nil:
			var response channeltypes.MsgRecvPacketResponse
			if p := receive.Packet; response.Unmarshal(responses[i]) == nil && response.Result != channeltypes.NOOP {
				packets = append(packets, delivery{PacketID{true, p.DestinationPort, p.DestinationChannel, p.Sequence}, channeltypes.CommitPacket(p)})
			}
		case message.TypeUrl == sdk.MsgTypeURL(&receiveV2) && receiveV2.Unmarshal(message.Value) == nil:
			var response channelv2.MsgRecvPacketResponse
			if p := receiveV2.Packet; response.Unmarshal(responses[i]) == nil && response.Result == channelv2.SUCCESS {
				packets = append(packets, delivery{PacketID{true, "", p.DestinationClient, p.Sequence}, channelv2.CommitPacket(p)})
			}
		case message.TypeUrl == sdk.MsgTypeURL(&onBehalf) && onBehalf.Unmarshal(message.Value) == nil:
			var response authz.MsgExecResponse
			if response.Unmarshal(responses[i]) == nil {
				packets = append(packets, deliveredIn(onBehalf.Msgs, response.Results)...)
			}
		}
	}
	return packets
}
