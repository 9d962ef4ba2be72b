package tree

import "golang.org/x/sys/unix"

// willNeed is only advice, so it cannot fail.
func (f diskFile) willNeed(s stretch) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), s.offset, s.length, unix.FADV_WILLNEED) })
	}
}
