package fair

import (
	"encoding/binary"
	"math"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socket's filter sees a packet from its TCP header on, and the IP header at a special offset, which is SKF_NET_OFF.
const (
	tcpFlags, syn          = 13, 0x02
	ipHeader               = 1<<32 - 0x100000
	ipv4Source, ipv6Source = ipHeader + 12, ipHeader + 8
)

// ignoreCalls replaces a listening socket's filter.
func ignoreCalls(socket syscall.Conn, from []Client) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // each failure only lets connections through
		if len(from) == 0 {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
			return
		}
		program := filterOf(from)
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// filterOf drops only the packet that opens a connection. Accepted sockets inherit the filter, and must lose nothing by it.
func filterOf(from []Client) []unix.SockFilter {
	const loadByte, loadWord, ifEqual = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	keep, drop := unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET}
	program := []unix.SockFilter{{Code: loadByte, K: tcpFlags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: syn, Jt: 1}, keep}
	for _, client := range from {
		prefix, version, source := netip.Prefix(client), uint32(6), uint32(ipv6Source)
		if prefix.Addr().Is4() {
			version, source = 4, ipv4Source
		}
		address := prefix.Addr().AsSlice()[:prefix.Bits()/8]
		toNext := func() uint8 { return uint8(len(address)/2 + 1) } // two instructions for each word that is left, and the drop
		program = append(program, unix.SockFilter{Code: loadByte, K: ipHeader}, unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4}, unix.SockFilter{Code: ifEqual, K: version, Jf: toNext()})
		for ; len(address) > 0; source += 4 {
			word := binary.BigEndian.Uint32(address)
			address = address[4:]
			program = append(program, unix.SockFilter{Code: loadWord, K: source}, unix.SockFilter{Code: ifEqual, K: word, Jf: toNext()})
		}
		program = append(program, drop)
	}
	return append(program, keep)
}
