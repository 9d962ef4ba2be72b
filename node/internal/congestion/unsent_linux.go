package congestion

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes is 60 ms of a link that CUBIC has slowed. A fast one still has its whole window in flight.
const unsentBytes = 32 << 10

// KeepQueueShort leaves what a slow link cannot take with the sender, where a vote can still pass it.
// The kernel would otherwise queue up to 4 MB, in order. The socket may be nil.
func KeepQueueShort(socket syscall.RawConn) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}
