//go:build !linux

package congestion

import "syscall"

// PreferBBR does nothing where a socket has no such choice.
func PreferBBR(syscall.RawConn) error { return nil }
