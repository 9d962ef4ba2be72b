package mempool

import (
	"bytes"
	"slices"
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
	return bytes.Contains(tx, []byte(ibcCore)) && hasOnly(tx, func(url string) bool { return slices.Contains(relayURLs, url) })
}
