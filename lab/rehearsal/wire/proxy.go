package wire

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// segmentBytes is the most that is delayed and charged to a cap as one piece.
	segmentBytes = 32 << 10
	// bulkSegments are read at once from a sender that has so much waiting, and written at once if all are due.
	// A proxy shares its process's cores, and a joiner's whole state passes through it.
	bulkSegments = 8
	// segmentsInFlight bounds what a proxy holds for one direction. Beyond it the sender blocks,
	// as it would on a full TCP window.
	segmentsInFlight = 256
	// acceptBackoff follows a failed accept, which usually means that descriptors ran out.
	acceptBackoff = 50 * time.Millisecond
)

type segment struct {
	data []byte
	due  time.Time
	ends *bulk // is free once this segment has been written; may be nil
}

type bulk [bulkSegments * segmentBytes]byte

var bulks = sync.Pool{New: func() any { return new(bulk) }}

// A connector serves one connection. Its context ends when it returns, or hangs up.
type connector func(ctx context.Context, hangUp func(), dialler net.Conn)

func (n *Network) accept(listener net.Listener, connect connector) {
	for {
		dialler, err := listener.Accept()
		switch {
		case err == nil:
			n.running.Go(func() {
				ctx, hangUp := context.WithCancel(n.ctx)
				defer hangUp()
				context.AfterFunc(ctx, func() { _ = dialler.Close() })
				connect(ctx, hangUp, dialler)
			})
		case errors.Is(err, net.ErrClosed):
			return
		default:
			wait.Sleep(n.ctx, acceptBackoff)
		}
	}
}

// dial connects to a route's target, until ctx ends. It returns nil if it cannot.
func (n *Network) dial(ctx context.Context, dialler net.Conn, route Route) net.Conn {
	if !n.awaitPath(ctx, route.From, route.To) {
		return nil
	}
	target, err := dialAs(dialler, route.Target).DialContext(ctx, "tcp", route.Target)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	return target
}

// carry lasts until both directions of a connection have ended, or either has failed.
func (n *Network) carry(ctx context.Context, hangUp func(), route Route, dialler, target net.Conn) {
	var directions sync.WaitGroup
	carry := func(sender, receiver string, from, to net.Conn) {
		segments := make(chan segment, segmentsInFlight)
		directions.Go(func() { n.take(ctx, sender, from, segments) })
		directions.Go(func() {
			if n.deliver(ctx, sender, receiver, segments, to) != nil {
				hangUp()
			}
		})
	}
	carry(route.From, route.To, dialler, target)
	carry(route.To, route.From, target, dialler)
	directions.Wait()
}

// dialAs keeps a dialler's own loopback address, by which the target tells it from others.
func dialAs(dialler net.Conn, target string) *net.Dialer {
	to, err := netip.ParseAddrPort(target)
	if from, ok := dialler.RemoteAddr().(*net.TCPAddr); ok && err == nil && to.Addr().IsLoopback() && from.IP.IsLoopback() && !from.IP.Equal(net.IPv4(127, 0, 0, 1)) {
		return &net.Dialer{LocalAddr: &net.TCPAddr{IP: from.IP}}
	}
	return new(net.Dialer)
}

// take stamps what the sender writes with the time at which it may arrive.
func (n *Network) take(ctx context.Context, sender string, from net.Conn, segments chan<- segment) {
	defer close(segments)
	buffer := make([]byte, segmentBytes)
	for busy := false; ; {
		data, ends, err := read(from, buffer, busy)
		due := time.Now().Add(n.conditions.Load().delay(sender))
		for busy = len(data) >= segmentBytes; len(data) > 0; {
			s := segment{data: data[:min(len(data), segmentBytes)], due: due}
			if data = data[len(s.data):]; len(data) == 0 {
				s.ends = ends
			}
			select {
			case segments <- s:
			case <-ctx.Done():
				return
			}
		}
		if err != nil {
			return
		}
	}
}

// read returns bytes that are the caller's to keep, and the bulk that they lie in, if any.
func read(from net.Conn, buffer []byte, busy bool) ([]byte, *bulk, error) {
	if !busy {
		size, err := from.Read(buffer)
		return bytes.Clone(buffer[:size]), nil, err
	}
	room := bulks.Get().(*bulk)
	size, err := from.Read(room[:])
	if size < segmentBytes {
		defer bulks.Put(room)
		return bytes.Clone(room[:size]), nil, err
	}
	return room[:size], room, err
}

// deliver passes segments on as the faults allow, and then the end of the stream, which a
// partition holds back like anything else.
func (n *Network) deliver(ctx context.Context, sender, receiver string, segments <-chan segment, to net.Conn) error {
	var gathered []segment
	for s, open := <-segments; open; {
		wait.Sleep(ctx, time.Until(s.due))
		n.awaitBandwidth(ctx, sender, receiver, len(s.data))
		if !n.awaitPath(ctx, sender, receiver) {
			return ctx.Err()
		}
		gathered, s = append(gathered[:0], s), segment{}
		for s.data == nil && len(gathered) < bulkSegments && len(segments) > 0 && len(n.conditions.Load().caps(sender, receiver)) == 0 {
			if s = <-segments; time.Until(s.due) <= 0 {
				gathered, s = append(gathered, s), segment{}
			}
		}
		if err := write(to, gathered); err != nil {
			return err
		}
		if clear(gathered); s.data == nil {
			s, open = <-segments
		}
	}
	if !n.awaitPath(ctx, sender, receiver) {
		return ctx.Err()
	}
	if tcp, ok := to.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return to.Close()
}

func write(to net.Conn, segments []segment) error {
	buffers := make(net.Buffers, len(segments))
	for i, s := range segments {
		buffers[i] = s.data
	}
	_, err := buffers.WriteTo(to)
	for _, s := range segments {
		if s.ends != nil {
			bulks.Put(s.ends)
		}
	}
	return err
}

// awaitBandwidth waits out the caps between two processes, unless they are lifted meanwhile.
func (n *Network) awaitBandwidth(ctx context.Context, sender, receiver string, size int) {
	current := n.conditions.Load()
	wait := current.reserve(sender, receiver, size)
	if wait == 0 {
		return
	}
	for paid := time.After(wait); len(current.caps(sender, receiver)) > 0; current = n.conditions.Load() {
		select {
		case <-current.superseded:
		case <-paid:
			return
		case <-ctx.Done():
			return
		}
	}
}

// awaitPath waits until no partition separates a from b. It reports false if ctx ends first.
func (n *Network) awaitPath(ctx context.Context, a, b string) bool {
	for {
		current := n.conditions.Load()
		if !current.cut(a, b) {
			return true
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return false
		}
	}
}
