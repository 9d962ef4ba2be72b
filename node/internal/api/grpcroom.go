package api

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	"example.org/changeover/node/internal/fair"
)

// gRPC bounds one message, but not how many are coming in, being answered, or waiting to be read.
const (
	// arrivingBytes is room for the first, and callsBytes for the other two, except that small answers have smallAnswersBytes.
	arrivingBytes, callsBytes, smallAnswersBytes = 128 << 20, 256 << 20, 128 << 20
	// streamBytes is what a call takes until its request has come, and callBytes afterwards. Each line of its head takes headerBytes.
	streamBytes, callBytes, headerBytes = 8 << 10, 64 << 10, 128
)

type meteredListener struct {
	*fair.Listener
	room *fair.Pool
}

func (l meteredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &meteredConn{Conn: accepted.(*fair.Conn), room: l.room}
	conn.frames.left = len(clientPreface)
	conn.Meter(l.room, conn.frames.weigh)
	return conn, nil
}

// A meteredConn has room for all that it has read since the last moment at which no request was coming in, less the requests that have come.
type meteredConn struct {
	*fair.Conn
	room   *fair.Pool
	frames frames

	mu             sync.Mutex
	open, arriving int
}

// An addressOf leads back to its connection, which gRPC shows to no handler.
type addressOf struct {
	net.Addr
	conn *meteredConn
}

func (c *meteredConn) RemoteAddr() net.Addr { return addressOf{c.Conn.RemoteAddr(), c} }

// arrivals is a [stats.Handler] that tells each connection of its calls.
type arrivals struct{}

type arrival struct {
	conn               *meteredConn
	arriving, isStream bool
	head, charged      int
}

type arrivalKey struct{}

func (arrivals) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (arrivals) HandleConn(context.Context, stats.ConnStats)                       {}

func (arrivals) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	if caller, known := peer.FromContext(ctx); known {
		if address, metered := caller.Addr.(addressOf); metered { // or else it has come whole, by gRPC-web
			return context.WithValue(fair.WithConn(ctx, address.conn.Conn), arrivalKey{}, &arrival{conn: address.conn})
		}
	}
	return ctx
}

func (arrivals) HandleRPC(ctx context.Context, event stats.RPCStats) {
	call, metered := ctx.Value(arrivalKey{}).(*arrival)
	if !metered {
		return
	}
	conn := call.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	switch event := event.(type) {
	case *stats.InHeader:
		call.head = streamBytes + weighHead(event.Header) // which may have come as references to earlier ones
		call.charged = call.head
	case *stats.Begin:
		call.arriving, call.isStream = true, event.IsClientStream
		conn.open, conn.arriving = conn.open+1, conn.arriving+1
		conn.Serve()
		conn.Charge(call.charged)
	case *stats.InPayload:
		if call.charged += event.WireLength; !call.isStream { // reflection keeps a request until its answer is read
			call.arrive()
		}
	case *stats.End:
		call.arrive()
		if conn.open--; conn.open == 0 {
			conn.Idle()
		}
	}
}

func (a *arrival) arrive() {
	if !a.arriving {
		return
	}
	a.arriving = false
	a.conn.Refund(a.charged + int(a.conn.frames.overhead.Swap(0)))
	if a.conn.arriving--; a.conn.arriving == 0 {
		a.conn.Meter(a.conn.room, a.conn.frames.weigh)
	}
}

func weighHead(head map[string][]string) (bytes int) {
	for name, values := range head {
		for _, value := range values {
			bytes += headerBytes + len(name) + len(value)
		}
	}
	return bytes
}

// encoded is a message that the codec leaves as it is, so that its size is known before it is decoded or queued.
type encoded struct {
	bytes []byte
	// room, if there is any, is given up once the message is sent.
	room *fair.Lease
}

// Get and Put make it a [mem.BufferPool], which is how gRPC says that it has done with a message.
func (*encoded) Get(length int) *[]byte { return new(make([]byte, length)) }
func (e *encoded) Put(*[]byte)          { e.room.Leave() }

type encodedCodec struct{ encoding.Codec }

func (c encodedCodec) Marshal(message any) (mem.BufferSlice, error) {
	switch e, is := message.(*encoded); {
	case !is:
		bytes, err := c.Codec.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(bytes)}, err
	case e.room == nil:
		return mem.BufferSlice{mem.SliceBuffer(e.bytes)}, nil
	default:
		return mem.BufferSlice{mem.NewBuffer(&e.bytes, e)}, nil
	}
}

func (c encodedCodec) Unmarshal(data mem.BufferSlice, into any) error {
	if e, is := into.(*encoded); is {
		e.bytes = data.Materialize()
		return nil
	}
	return c.Codec.Unmarshal(data.Materialize(), into)
}
