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
	// uncleared lists those of the packets sent from an end that are still committed.
	uncleared(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) ([]uint64, error)
	// acknowledged has the hashes of those acknowledgements that an end has written, of the packets given.
	acknowledged(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, received []uint64) (commitments, error)
	// acknowledgement gives an application's as an event has it, and as state does.
	acknowledgement(ofApp []byte) ([]byte, ibcclient.Commitment)

	// parse reads a send_packet or write_acknowledgement event. It fails on another version's, and on
	// any that message could not decode, since only a message that is tried shows an event to be false.
	parse(event abci.Event) (packet, error)
	// transfer is the packet that this version of ibc-go makes of a message.
	transfer(msg *transfertypes.MsgTransfer, data transfertypes.FungibleTokenPacketData, to ibcclient.ChannelEnd, sequence uint64) packet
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
	plain               bool                 // it is a transfer with no memo, so it calls for no further work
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

// sends are what state says of the packets that one end has sent to another.
type sends struct {
	source, destination ibcclient.ChannelEnd
	committed           commitments
}

// fit tells whether a packet is one of them. No commitment covers the source, and a channel's covers neither end.
func (s sends) fit(p packet) bool {
	return p.commitment == s.committed[p.sequence] && p.source == s.source && p.destination == s.destination
}

// transferIn names the account that sent a transfer, and says whether that is plain. On any other port, the data may say whatever a stranger likes.
func transferIn(sourcePort string, data []byte, encoding string) (sender string, plain bool) {
	if sourcePort != transfertypes.PortID {
		return "", false
	}
	transfer, err := transfertypes.UnmarshalPacketData(data, transfertypes.V1, encoding) // it is empty on failure
	return transfer.Sender, err == nil && transfer.Memo == ""
}
