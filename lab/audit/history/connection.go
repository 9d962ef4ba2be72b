package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
)

// A Connection is one chain's end of a connection.
type Connection struct {
	ID, RemoteID string
	Client       *Client
	Opened       *Block // nil while the handshake is under way
}

// A Channel is one chain's end of a channel or, for IBC v2, of a pair of clients.
type Channel struct {
	Chain              *Chain
	Port, ID, RemoteID string
	Client             *Client
	Connection         *Connection // nil for IBC v2, which has no port either
	Opened, Closed     *Block
	Ordered            bool      // known once it has sent a packet
	Sends              []*Packet // in the order of their sending, with any repeats
}

func (c *Channel) String() string { return fmt.Sprintf("%s/%s", c.Chain.ID, c.ID) }

// Peer is the chain at the other end.
func (c *Channel) Peer() *Chain { return c.Client.Of }

// ChannelList lists a chain's channels in a fixed order.
func (c *Chain) ChannelList() []*Channel {
	return slices.SortedFunc(maps.Values(c.Channels), func(a, b *Channel) int { return cmp.Compare(a.ID, b.ID) })
}

// ClientsOf lists the chain's clients of another on which a connection was opened, or which carry IBC v2.
func (c *Chain) ClientsOf(other *Chain) []*Client {
	return slices.DeleteFunc(slices.Clone(c.Clients), func(client *Client) bool {
		for _, connection := range c.Connections {
			if connection.Client == client && connection.Opened != nil {
				return client.Of != other
			}
		}
		return client.Of != other || c.Channels[client.ID] == nil
	})
}

// traceConnections reads clients from messages, and handshakes from events. The audit holds the
// result against proven state.
func (c *Chain) traceConnections() {
	for block, message := range c.Messages() {
		switch body := message.Body.(type) {
		case *clienttypes.MsgCreateClient:
			c.createClient(block, body, message)
		case *clientUpdate:
			c.updateClient(block, body)
		case *clientv2.MsgRegisterCounterparty:
			c.nameCounterparty(block, body)
		}
		for _, event := range message.Events {
			c.traceHandshake(block, event)
		}
	}
}

func (c *Chain) traceHandshake(block *Block, event abci.Event) {
	connectionID, channelID := Attribute(event, "connection_id"), Attribute(event, "channel_id")
	connection, channel := c.Connections[connectionID], c.Channels[channelID]
	switch event.Type {
	case "connection_open_init", "connection_open_try":
		if client := c.client(Attribute(event, "client_id")); client != nil {
			c.Connections[connectionID] = &Connection{ID: connectionID, Client: client}
		}
	case "connection_open_ack", "connection_open_confirm":
		if connection != nil {
			connection.Opened, connection.RemoteID = block, Attribute(event, "counterparty_connection_id")
		}
	case "channel_open_init", "channel_open_try":
		if connection != nil {
			c.Channels[channelID] = &Channel{Chain: c, Port: Attribute(event, "port_id"), ID: channelID, Client: connection.Client, Connection: connection}
		}
	case "channel_open_ack", "channel_open_confirm":
		if channel != nil {
			channel.Opened, channel.RemoteID = block, Attribute(event, "counterparty_channel_id")
		}
	case "channel_close", "channel_close_init", "channel_close_confirm":
		if channel != nil && channel.Closed == nil {
			channel.Closed = block
		}
	}
}
