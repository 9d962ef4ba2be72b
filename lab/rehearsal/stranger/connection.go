package stranger

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	p2pconn "github.com/cometbft/cometbft/p2p/conn"
	p2pproto "github.com/cometbft/cometbft/proto/tendermint/p2p"

	"example.org/changeover/internal/wait"
)

const (
	packetBytes   = 1024 // the most that CometBFT takes in one packet
	handshakeTime = 5 * time.Second
)

// A connection is a p2p connection to a node, under an identity that is used only once.
//
// It frames packets itself. CometBFT's own code would send only what is well formed, and not say what arrived.
type connection struct {
	ctx      context.Context // ends with the connection
	end      context.CancelCauseFunc
	channels []byte // the node's
	from     net.Addr
	tally    *tally
	outbox   chan parcel
	reached  atomic.Bool // some attack has been delivered
	ponged   chan struct{}

	mu        sync.Mutex
	listeners map[byte][]func([]byte)
	view      view
}

// A parcel is a message on its way out.
type parcel struct {
	attack     string // empty if it is none
	channel    byte
	message    []byte
	unfinished bool
	packet     *p2pproto.Packet // in place of all the above
}

// connect returns once the node has taken the stranger as a peer. list chooses the stranger's channels, given the node's.
func (s *stranger) connect(ctx context.Context, node Node, list func(theirs []byte) []byte) (*connection, error) {
	socket, err := s.dial(ctx, node.P2P, false)
	if err != nil {
		return nil, err
	}
	c := &connection{from: socket.LocalAddr(), tally: s.tally, outbox: make(chan parcel, 256), ponged: make(chan struct{}, 1), listeners: map[byte][]func([]byte){}}
	c.ctx, c.end = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	defer time.AfterFunc(handshakeTime, c.hangUp).Stop()

	secret, err := c.shakeHands(socket, s.Address, list)
	if err != nil {
		c.hangUp()
		return nil, err
	}
	c.keepView()
	go c.read(secret)
	// A node that has no room shakes hands too, and then hangs up.
	if err := writePackets(secret, ping); err != nil || !c.awaitPong() {
		c.hangUp()
		return nil, errors.Join(err, errDropped)
	}
	go c.write(secret)
	return c, nil
}

// shakeHands hears the node out first, and so can claim to be just like it.
func (c *connection) shakeHands(socket net.Conn, address string, list func([]byte) []byte) (*p2pconn.SecretConnection, error) {
	key := ed25519.GenPrivKey()
	secret, err := p2pconn.MakeSecretConnection(bufferedSocket{socket, bufio.NewReaderSize(socket, 16<<10)}, key)
	if err != nil {
		return nil, err
	}
	var info p2pproto.DefaultNodeInfo
	if _, err := protoio.NewDelimitedReader(secret, p2p.MaxNodeInfoSize()).ReadMsg(&info); err != nil {
		return nil, err
	}
	c.channels = info.Channels
	info.DefaultNodeID, info.ListenAddr = string(p2p.PubKeyToID(key.PubKey())), net.JoinHostPort(address, "26656")
	info.Moniker, info.Channels, info.Other = "stranger", list(c.channels), p2pproto.DefaultNodeInfoOther{}
	_, err = protoio.NewDelimitedWriter(secret).WriteMsg(&info)
	return secret, err
}

type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
}

func (b bufferedSocket) Read(into []byte) (int, error) { return b.reader.Read(into) }

var errDropped = errors.New("the node has hung up")

func (c *connection) hangUp() { c.end(nil) }

func (c *connection) dropped() bool { return errors.Is(context.Cause(c.ctx), errDropped) }

// listen has hear called with each message that arrives on a channel. It must not block.
func (c *connection) listen(channel byte, hear func([]byte)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listeners[channel] = append(c.listeners[channel], hear)
}

// post drops the parcel if the node is not keeping up.
func (c *connection) post(p parcel) {
	select {
	case c.outbox <- p:
	default:
	}
}

var (
	ping = &p2pproto.Packet{Sum: &p2pproto.Packet_PacketPing{PacketPing: &p2pproto.PacketPing{}}}
	pong = &p2pproto.Packet{Sum: &p2pproto.Packet_PacketPong{PacketPong: &p2pproto.PacketPong{}}}
)

func (c *connection) read(secret *p2pconn.SecretConnection) {
	defer c.end(errDropped)
	packets, partial := protoio.NewDelimitedReader(bufio.NewReader(secret), 2*packetBytes), map[byte][]byte{}
	for {
		var packet p2pproto.Packet
		if _, err := packets.ReadMsg(&packet); err != nil {
			return
		}
		switch sum := packet.Sum.(type) {
		case *p2pproto.Packet_PacketPing:
			c.post(parcel{packet: pong})
		case *p2pproto.Packet_PacketPong:
			wait.Ring(c.ponged)
		case *p2pproto.Packet_PacketMsg:
			channel := byte(sum.PacketMsg.ChannelID)
			if partial[channel] = append(partial[channel], sum.PacketMsg.Data...); sum.PacketMsg.EOF {
				c.tellListeners(channel, partial[channel])
				delete(partial, channel)
			}
		}
	}
}

func (c *connection) tellListeners(channel byte, message []byte) {
	c.mu.Lock()
	listeners := c.listeners[channel]
	c.mu.Unlock()
	for _, hear := range listeners {
		hear(message)
	}
}

func (c *connection) awaitPong() bool {
	select {
	case <-c.ponged:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// write counts a message as delivered once the node has answered a ping that followed it, since a node
// handles what a peer sends in order. A node that hangs up instead has read at least the first.
func (c *connection) write(secret *p2pconn.SecretConnection) {
	var pinged, written []string // the attacks of the messages before the open ping, and of those since
	pause := time.NewTicker(250 * time.Millisecond)
	defer pause.Stop()
	for {
		select {
		case p := <-c.outbox:
			if p.attack != "" {
				written = append(written, p.attack)
			}
			if writePackets(secret, p.packets()...) != nil {
				c.end(errDropped)
			}
		case <-pause.C:
			if len(pinged) == 0 && len(written) > 0 && writePackets(secret, ping) == nil {
				pinged, written = written, nil
			}
		case <-c.ponged:
			for _, attack := range pinged {
				c.tally.add(attack, 1)
				c.reached.Store(true)
			}
			pinged = nil
		case <-c.ctx.Done():
			if unanswered := slices.Concat(pinged, written); len(unanswered) > 0 && c.dropped() {
				c.tally.add(unanswered[0], 1)
			}
			return
		}
	}
}

func (p parcel) packets() (packets []*p2pproto.Packet) {
	if p.packet != nil {
		return []*p2pproto.Packet{p.packet}
	}
	for rest := p.message; len(rest) > 0 || packets == nil; {
		size := min(len(rest), packetBytes)
		part := &p2pproto.PacketMsg{ChannelID: int32(p.channel), Data: rest[:size], EOF: size == len(rest) && !p.unfinished}
		packets, rest = append(packets, &p2pproto.Packet{Sum: &p2pproto.Packet_PacketMsg{PacketMsg: part}}), rest[size:]
	}
	return packets
}

func writePackets(secret *p2pconn.SecretConnection, packets ...*p2pproto.Packet) error {
	var all bytes.Buffer
	framer := protoio.NewDelimitedWriter(&all)
	for _, packet := range packets {
		if _, err := framer.WriteMsg(packet); err != nil {
			return err
		}
	}
	_, err := secret.Write(all.Bytes())
	return err
}
