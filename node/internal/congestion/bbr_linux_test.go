package congestion

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func onReno(_, _ string, socket syscall.RawConn) (err error) {
	_ = socket.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
	return err
}

func socketOf(t *testing.T, conn any) syscall.RawConn {
	socket, err := conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	return socket
}

func algorithmOf(t *testing.T, conn any) (name string) {
	require.NoError(t, socketOf(t, conn).Control(func(fd uintptr) {
		var err error
		name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
	}))
	return name
}

// Any process may choose Reno, but BBR only where the system has it and allows it.
func TestBothEndsTakeBBRWhereverASocketCan(t *testing.T) {
	listen := func() net.Listener {
		listener, err := (&net.ListenConfig{Control: onReno}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	probe, want := listen(), "bbr"
	if PreferBBR(socketOf(t, probe)) != nil {
		want = "reno"
	}
	require.Equal(t, want, algorithmOf(t, probe))

	listener := listen()
	Accepting(listener)
	dialer := net.Dialer{Control: func(network, address string, socket syscall.RawConn) error {
		require.NoError(t, onReno(network, address, socket))
		return Dialling(network, address, socket)
	}}
	dialled, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, want, algorithmOf(t, dialled))
	require.Equal(t, want, algorithmOf(t, accepted))
}
