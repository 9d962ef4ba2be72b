package comet

import (
	"bufio"
	"errors"
	"io"
	"net"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/internal/private"
)

// A connection writes packetsBytes at once, and on a slow link a vote waits behind them. framesBytes holds those when they are encrypted.
const packetsBytes, framesBytes = 16 << 10, 17 << 10

// BatchFrames has a peer's connection read and write its encrypted frames many at a time. This release makes a system call, and a
// packet, for each kilobyte. The peer must not have started. It reports false, and changes nothing, if the peer is not one of CometBFT's own.
func BatchFrames(peer p2p.Peer) bool {
	packets, err := private.Field[*bufio.Writer](peer, "mconn", "bufConnWriter")
	secret, otherErr := private.Field[net.Conn](peer, "mconn", "conn")
	if errors.Join(err, otherErr) != nil {
		return false
	}
	under, err := private.Field[io.ReadWriteCloser](*secret, "conn")
	if err != nil {
		return false
	}
	socket, ok := (*under).(net.Conn)
	if ok {
		buffered := bufferedSocket{socket, bufio.NewReaderSize(socket, framesBytes), bufio.NewWriterSize(socket, framesBytes)}
		*under = buffered
		**packets = *bufio.NewWriterSize(flushing{*secret, buffered.out}, packetsBytes)
	}
	return ok
}

type bufferedSocket struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

func (s bufferedSocket) Read(frame []byte) (int, error)  { return s.in.Read(frame) }
func (s bufferedSocket) Write(frame []byte) (int, error) { return s.out.Write(frame) }

// flushing leaves no frame in the buffer after a write.
type flushing struct {
	encrypting io.Writer
	frames     *bufio.Writer
}

func (f flushing) Write(packets []byte) (int, error) {
	n, err := f.encrypting.Write(packets)
	if err != nil {
		return n, err
	}
	return n, f.frames.Flush()
}
