//go:build !linux

package fair

import "syscall"

func ignoreCalls(syscall.Conn, []Client) {}
