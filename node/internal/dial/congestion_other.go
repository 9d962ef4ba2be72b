//go:build !linux

package dial

import "syscall"

func preferBBR(syscall.RawConn) error { return nil }
