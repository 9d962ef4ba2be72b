package relay

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/ibcclient"
)

// protocols are the versions of IBC that are relayed.
var protocols = []protocol{classic{}, v2{}}

// protocol is all that differs between versions of IBC. Its values are compared, so it holds no state.
type protocol interface {
	// lanes lists a direction's lanes. It reads From's side of each in the state given, which can be proven.
	lanes(ctx context.Context, d ibcclient.Direction, from gogogrpc.ClientConn) ([]lane, error)
	// committed lists the packets sent from an end that have yet to be cleared.
	committed(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd) (commitments, error)
	// unreceived lists, in ascending order, those of the packets sent to an end that it has not received.
	unreceived(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) ([]uint64, error)

	// parse reads a send_packet or write_acknowledgement event. It fails on another version's, and on
	// any that message could not decode, since only a message that is tried shows an event to be false.
	parse(event abci.Event) (packet, error)
	// endAttribute is the attribute by which such an event names the end that emitted it.
	endAttribute(eventType string) string
	// storeKey is what the end that emitted such an event wrote to the state with it.
	storeKey(eventType string, end ibcclient.ChannelEnd, sequence uint64) []byte

	// message completes a pending message with its proofs.
	message(ctx context.Context, p prover, m pendingMsg) (sdk.Msg, error)
}

// lane is a path for packets, such as a channel, as one direction sees it.
type lane struct {
	protocol             protocol
	from, to             ibcclient.ChannelEnd
	ordered              bool
	fromClosed, toClosed bool
}

// packet is what an event says about a packet. State holds only hashes of it.
type packet struct {
	source, destination ibcclient.ChannelEnd // its lane's ends
	commitment          ibcclient.Commitment // which its source must hold, if the event is true
	sender              string               // the account that sent a transfer; empty if the protocol does not vouch for one
	sequence            uint64
	deadline            channeltypes.Timeout // its time is in nanoseconds
	encoded             []byte               // the whole packet, which only its protocol reads
	ack                 []byte               // in a write_acknowledgement event
}

func (p packet) size() int {
	return len(p.source.Port) + len(p.source.ID) + len(p.destination.Port) + len(p.destination.ID) + len(p.sender) + len(p.encoded) + len(p.ack)
}

// commitments are an end's, by sequence.
type commitments map[uint64]ibcclient.Commitment

// fit tells whether a packet is one of those that source has sent. No commitment covers the source, and a channel's covers neither end.
func (c commitments) fit(source, destination ibcclient.ChannelEnd) func(packet) bool {
	return func(p packet) bool {
		return p.commitment == c[p.sequence] && p.source == source && p.destination == destination
	}
}

// senderOf names the account that sent a transfer. On any other port, the data may say whatever a stranger likes.
func senderOf(sourcePort string, data []byte, encoding string) string {
	if sourcePort != transfertypes.PortID {
		return ""
	}
	transfer, _ := transfertypes.UnmarshalPacketData(data, transfertypes.V1, encoding) // it is empty on failure
	return transfer.Sender
}
