package congestion

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// PreferBBR leaves alone any algorithm but the usual defaults, since an operator has chosen that. The socket may be nil.
func PreferBBR(socket syscall.RawConn) (err error) {
	if socket == nil {
		return nil
	}
	_ = socket.Control(func(fd uintptr) { // which fails only if it has been closed
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "cubic" || name == "reno" {
			err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
	return err
}
