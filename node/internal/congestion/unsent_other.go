//go:build !linux

package congestion

import "syscall"

// KeepQueueShort does nothing where a socket has no such choice.
func KeepQueueShort(syscall.RawConn) {}
