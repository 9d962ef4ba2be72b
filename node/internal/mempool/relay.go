package mempool

import (
	"bytes"
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
)

const ibcCore = "/ibc.core."

// relayURLs are the messages that any relayer can build again from the two chains. None that sends a packet is among them, and none that wraps another.
var relayURLs = []string{
	ibcCore + "client.v1.MsgUpdateClient",
	ibcCore + "channel.v1.MsgRecvPacket", ibcCore + "channel.v1.MsgAcknowledgement", ibcCore + "channel.v1.MsgTimeout", ibcCore + "channel.v1.MsgTimeoutOnClose",
	ibcCore + "channel.v2.MsgRecvPacket", ibcCore + "channel.v2.MsgAcknowledgement", ibcCore + "channel.v2.MsgTimeout",
}

// isRelay is true of a transaction that has such messages, and no other. It gets code 0 at admission: its loss loses nothing, and
// Hermes has one thread for each chain, which a wait for the block would stop. See journal/code-0-means-committed.md.
func isRelay(tx []byte) bool {
	var raw txtypes.TxRaw
	var body txtypes.TxBody
	if !bytes.Contains(tx, []byte(ibcCore)) || raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil {
		return false
	}
	isOther := func(message *codectypes.Any) bool { return !slices.Contains(relayURLs, message.TypeUrl) }
	return len(body.Messages) > 0 && !slices.ContainsFunc(body.Messages, isOther)
}
