package relay

import (
	"encoding/hex"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

func eventOf(kind string, attributes map[string]string) []abci.Event {
	event := abci.Event{Type: kind}
	for key, value := range attributes {
		event.Attributes = append(event.Attributes, abci.EventAttribute{Key: key, Value: value})
	}
	return []abci.Event{event}
}

// No message could be made of such an event, so nothing would show it to be false.
func TestAnEventThatDoesNotDecodeIsNotKept(t *testing.T) {
	sent := channelv2.NewPacket(1, "07-tendermint-0", "07-tendermint-1", 1, channelv2.NewPayload("transfer", "transfer", "ics20-1", "json", []byte("{}")))
	encoded, err := sent.Marshal()
	require.NoError(t, err)
	for _, kind := range []string{channelv2.EventTypeSendPacket, channelv2.EventTypeWriteAck} {
		attributes := map[string]string{
			channelv2.AttributeKeyEncodedPacketHex: hex.EncodeToString(encoded),
			channelv2.AttributeKeyEncodedAckHex:    hex.EncodeToString(channelv2.NewAcknowledgement([]byte("ok")).Acknowledgement()),
		}
		require.Len(t, packetsIn(eventOf(kind, attributes)), 1, kind)
		attributes[channelv2.AttributeKeyEncodedAckHex] = "ff"
		assert.Empty(t, packetsIn(eventOf(kind, attributes)), kind)
	}
}

// A channel's commitment covers neither of a packet's ends.
func TestAnEventFitsOnlyIfEveryAttributeIsTrue(t *testing.T) {
	source, destination := ibcclient.ChannelEnd{Port: "transfer", ID: "channel-0"}, ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}
	attributes := [][3]string{ // the key, the truth and a lie
		{channeltypes.AttributeKeySequence, "1", "2"},
		{channeltypes.AttributeKeyDataHex, "01", "02"},
		{channeltypes.AttributeKeyTimeoutHeight, "1-5", "1-6"},
		{channeltypes.AttributeKeyTimeoutTimestamp, "5", "6"},
		{channeltypes.AttributeKeySrcPort, source.Port, "other"},
		{channeltypes.AttributeKeySrcChannel, source.ID, "channel-7"},
		{channeltypes.AttributeKeyDstPort, destination.Port, "other"},
		{channeltypes.AttributeKeyDstChannel, destination.ID, "channel-7"},
	}
	parse := func(forged string) packet {
		values := map[string]string{}
		for _, a := range attributes {
			if values[a[0]] = a[1]; a[0] == forged {
				values[a[0]] = a[2]
			}
		}
		p, err := classic{}.parse(eventOf(channeltypes.EventTypeWriteAck, values)[0])
		require.NoError(t, err)
		return p
	}
	fits := sends{source, destination, commitments{1: parse("").commitment}}.fit
	require.True(t, fits(parse("")))
	for _, a := range attributes {
		assert.False(t, fits(parse(a[0])), a[0])
	}
}
