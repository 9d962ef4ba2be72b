package comet

import (
	"bufio"
	"errors"
	"net"
	"syscall"

	"github.com/cometbft/cometbft/p2p"
	p2pconn "github.com/cometbft/cometbft/p2p/conn"

	"example.org/changeover/internal/compat/internal/private"
)

// Meter has a peer's connection call read after each frame that it decrypts, and wrote after each write. Either may wait, and so holds up that direction.
// The peer must not have started, and [BatchFrames] must come first. It reports false, and changes nothing, if the peer is not one of CometBFT's own.
func Meter(peer p2p.Peer, read, wrote func()) bool {
	in, err := private.Field[*bufio.Reader](peer, "mconn", "bufConnReader")
	out, otherErr := private.Field[*bufio.Writer](peer, "mconn", "bufConnWriter")
	if errors.Join(err, otherErr) != nil {
		return false
	}
	m := metered{*in, *out, read, wrote}
	*in, *out = bufio.NewReaderSize(m, m.in.Size()), bufio.NewWriterSize(m, m.out.Size())
	return true
}

type metered struct {
	in          *bufio.Reader
	out         *bufio.Writer
	read, wrote func()
}

func (m metered) Read(frame []byte) (int, error) {
	n, err := m.in.Read(frame)
	if err == nil {
		m.read()
	}
	return n, err
}

func (m metered) Write(packets []byte) (int, error) {
	n, _ := m.out.Write(packets) // Flush has its error too
	err := m.out.Flush()
	if err == nil {
		m.wrote()
	}
	return n, err
}

// Unfinished returns a function that says how much memory a peer's unfinished messages take. It also lets go of the buffers of
// large ones that have ended, which CometBFT would keep. Only the read of a [Meter] may call it. It is nil if the peer is not one of CometBFT's own.
func Unfinished(peer p2p.Peer) func() (bytes int) {
	const worthKeeping = 256 << 10
	channels, err := private.Field[[]*p2pconn.Channel](peer, "mconn", "channels")
	if err != nil {
		return nil
	}
	buffers := make([]*[]byte, len(*channels))
	for i, channel := range *channels {
		if buffers[i], err = private.Field[[]byte](channel, "recving"); err != nil {
			return nil
		}
	}
	return func() (bytes int) {
		for _, buffer := range buffers {
			if len(*buffer) == 0 && cap(*buffer) > worthKeeping {
				*buffer = nil
			} else if cap(*buffer) > worthKeeping {
				bytes += cap(*buffer)
			}
		}
		return bytes
	}
}

// FilterConnections has a switch that is not running yet ask about each connection, also one that it has dialled, before it shakes hands.
func FilterConnections(sw *p2p.Switch, admit func(net.Conn) error) error {
	transport, err := private.Field[p2p.Transport](sw, "transport")
	if err != nil {
		return err
	}
	filters, err := private.Field[[]p2p.ConnFilterFunc](*transport, "connFilters")
	if err == nil {
		*filters = append(*filters, func(_ p2p.ConnSet, conn net.Conn, _ []net.IP) error { return admit(conn) })
	}
	return err
}

// SocketOf returns the socket of a connection that a filter is asked about, or nil.
func SocketOf(conn net.Conn) (socket syscall.RawConn) {
	if unlimited, err := private.Field[net.Conn](conn, "Conn"); err == nil {
		conn = *unlimited
	}
	if own, is := conn.(syscall.Conn); is {
		socket, _ = own.SyscallConn() // nil if it has failed
	}
	return socket
}

// ListenerOf returns the socket on which a switch is listening, or nil.
func ListenerOf(sw *p2p.Switch) net.Listener {
	transport, err := private.Field[p2p.Transport](sw, "transport")
	if err != nil {
		return nil
	}
	listener, err := private.Field[net.Listener](*transport, "listener")
	if err != nil {
		return nil
	}
	if unlimited, err := private.Field[net.Listener](*listener, "Listener"); err == nil {
		return *unlimited
	}
	return *listener
}

// LimitMessages lowers the size at which one peer's connection gives up on a message of a channel, and drops the peer.
// The peer must not have started. It reports false, and changes nothing, if the peer is not one of CometBFT's own.
func LimitMessages(peer p2p.Peer, channel byte, bytes int) bool {
	channels, err := private.Field[map[byte]*p2pconn.Channel](peer, "mconn", "channelsIdx")
	if err != nil {
		return false
	}
	most, err := private.Field[int]((*channels)[channel], "desc", "RecvMessageCapacity")
	if err == nil {
		*most = min(*most, bytes)
	}
	return err == nil
}
