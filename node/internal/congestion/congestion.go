// Package congestion has the node's sockets use BBR, where the system's default would slow down for each lost packet.
//
// With round trips of 100 ms and one packet in a thousand lost, CUBIC carries an eighth of a busy chain's load. Only the sender's
// choice counts. See journal/at-full-size-again.md.
package congestion

import (
	"net"
	"syscall"
)

// Accepting covers every connection that a listener will accept, since those inherit its choice. The peers' connections warn of a refusal.
func Accepting(listener net.Listener) {
	if own, is := listener.(syscall.Conn); is {
		socket, _ := own.SyscallConn() // nil if it has failed
		_ = PreferBBR(socket)
	}
}

// Dialling is a [net.Dialer]'s Control.
func Dialling(_, _ string, socket syscall.RawConn) error {
	_ = PreferBBR(socket)
	return nil
}
