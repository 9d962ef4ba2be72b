// Package mux carries many protocols on two p2p channels. CometBFT allows a node sixteen channels, and takes ten itself.
//
// A message is its protocol's number, in one byte, and then its own encoding. A node ignores the protocols that it does not handle.
package mux

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
)

// ReactorName is a [Mux]'s name in a switch.
const ReactorName = "MUX"

// A Lane is a channel. Its messages go in order, from one queue.
type Lane byte

// The lanes.
const (
	// Urgent is for small messages that must keep pace with votes.
	Urgent Lane = 0x78
	// Bulk is for the rest, and yields to consensus.
	Bulk Lane = 0x79
)

// Channels are those that a node with a [Mux] must say that it has.
var Channels = []byte{byte(Urgent), byte(Bulk)}

// An ID numbers a protocol.
type ID byte

// The protocols. A number is never used for another: version 0.3.0 had 5 and 6 for the custody of transactions, 7 for their ages, and 20 for quotes of prices.
const (
	LastBlockReceipts ID = 1
	SwarmPort         ID = 2
	Pings             ID = 3
	Outcomes          ID = 4
	Ages              ID = 8
	Pulses            ID = 12
	greetings         ID = 13
	bundles           ID = 14
	Votes             ID = 15
	PackedBlocks      ID = 16
)

// A Protocol is one kind of message, of type M.
type Protocol[M proto.Message] struct {
	ID   ID
	Lane Lane
	// MaxBytes bounds a message's encoding. A peer that sends a larger one is dropped.
	MaxBytes int
	New      func() M
}

// Speaks reports whether a peer has a mux, as every node of ours does, and no upstream one.
func Speaks(peer p2p.Peer) bool {
	info, ok := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return ok && info.HasChannel(byte(Urgent))
}

// Send waits up to ten seconds for room in the lane. It reports whether the message was queued.
func (p Protocol[M]) Send(to p2p.Peer, message M) bool { return to.Send(p.Envelope(message)) }

// TrySend does not wait.
func (p Protocol[M]) TrySend(to p2p.Peer, message M) bool { return to.TrySend(p.Envelope(message)) }

// Envelope encodes a message once, for any number of peers.
func (p Protocol[M]) Envelope(message M) p2p.Envelope {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err) // the message is our own
	}
	return p2p.Envelope{ChannelID: byte(p.Lane), Message: &gogotypes.BytesValue{Value: append([]byte{byte(p.ID)}, encoded...)}}
}

// A Handler takes one protocol's messages.
type Handler struct {
	id       ID
	lane     Lane
	maxBytes int
	receive  func(from p2p.Peer, encoded [][]byte) error
}

// Handler has receive called with each message. That must not wait, since the peer's votes come on the same goroutine.
// If it returns an error, the peer is dropped.
func (p Protocol[M]) Handler(receive func(from p2p.Peer, message M) error) Handler {
	return p.BundleHandler(func(from p2p.Peer, messages []M) error {
		for _, message := range messages {
			if err := receive(from, message); err != nil {
				return err
			}
		}
		return nil
	})
}

// BundleHandler is [Protocol.Handler] for one that takes all that came together.
func (p Protocol[M]) BundleHandler(receive func(from p2p.Peer, messages []M) error) Handler {
	return Handler{id: p.ID, lane: p.Lane, maxBytes: p.MaxBytes, receive: func(from p2p.Peer, encoded [][]byte) error {
		messages := make([]M, len(encoded))
		for i := range messages {
			messages[i] = p.New()
			if err := proto.Unmarshal(encoded[i], messages[i]); err != nil {
				return err
			}
		}
		return receive(from, messages)
	}}
}

// Mux is the reactor of both lanes.
type Mux struct {
	p2p.BaseReactor
	handlers map[ID]Handler
}

// New takes every handler, before the reactor is added to a switch.
func New(handlers ...Handler) *Mux {
	m := &Mux{handlers: map[ID]Handler{}}
	for _, h := range handlers {
		if _, taken := m.handlers[h.id]; taken || h.maxBytes > h.lane.maxBytes() {
			panic(fmt.Sprintf("protocol %d is handled twice, or its messages are too large for its lane", h.id))
		}
		m.handlers[h.id] = h
	}
	m.BaseReactor = *p2p.NewBaseReactor("Mux", m)
	return m
}

// maxBytes is the same on every node, so that none drops a peer for a protocol that it does not handle.
func (l Lane) maxBytes() int {
	if l == Urgent {
		return 64 << 10
	}
	return 4 << 20
}

// GetChannels implements p2p.Reactor.
func (*Mux) GetChannels() []*p2p.ChannelDescriptor {
	const framing = 16
	return []*p2p.ChannelDescriptor{
		{ID: byte(Urgent), Priority: 7, SendQueueCapacity: 256, RecvMessageCapacity: Urgent.maxBytes() + framing, MessageType: &gogotypes.BytesValue{}},
		{ID: byte(Bulk), Priority: 5, SendQueueCapacity: 16, RecvMessageCapacity: Bulk.maxBytes() + framing, MessageType: &gogotypes.BytesValue{}},
	}
}

// InitPeer also makes the whole connection cheaper. It is here because every node has this reactor.
func (*Mux) InitPeer(peer p2p.Peer) p2p.Peer {
	comet.BatchFrames(peer)
	idle := time.NewTimer(time.Hour)
	idle.Stop()
	peer.Set(outboxKey, &outbox{peer: peer, timer: idle})
	return peer
}

// Receive implements p2p.Reactor.
func (m *Mux) Receive(e p2p.Envelope) {
	if err := m.dispatch(e); err != nil {
		m.Switch.StopPeerForError(e.Src, err)
	}
}

func (m *Mux) dispatch(e p2p.Envelope) error {
	framed, _ := e.Message.(*gogotypes.BytesValue)
	if len(framed.GetValue()) == 0 {
		return errors.New("a message names no protocol")
	}
	if ID(framed.Value[0]) == bundles && Lane(e.ChannelID) == Urgent {
		return m.unbundle(e.Src, framed.Value[1:])
	}
	return m.handle(e.Src, Lane(e.ChannelID), ID(framed.Value[0]), framed.Value[1:])
}

func (m *Mux) handle(from p2p.Peer, lane Lane, id ID, encoded ...[]byte) error {
	h, handled := m.handlers[id]
	switch {
	case id == greetings:
		greeted(from, encoded[0])
		return nil
	case !handled:
		return nil
	case lane != h.lane || slices.ContainsFunc(encoded, func(message []byte) bool { return len(message) > h.maxBytes }):
		return fmt.Errorf("a message of protocol %d is in the wrong lane, or too large", id)
	}
	return h.receive(from, encoded)
}
