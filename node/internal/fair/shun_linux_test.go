package fair

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAShunnedAddressKeepsItsConnectionsAndOpensNoMoreForAWhile(t *testing.T) {
	t.Setenv("GODEBUG", "")
	require.NoError(t, ListenByPlainTCP())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dial := func(from string, patience time.Duration) (net.Conn, error) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}, Timeout: patience}).Dial("tcp", listener.Addr().String())
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
		}
		return conn, err
	}
	earlier, err := dial("127.1.0.1", time.Minute)
	require.NoError(t, err)

	var shunner Shunner
	for _, address := range []string{"[7f02:1::]:1", "127.1.0.1:1", "192.0.2.1:1"} {
		shunner.Shun(listener, ClientAt(address))
	}
	shunner.mu.Lock() // which keeps the time from running out
	_, shunned := dial("127.1.0.1", 100*time.Millisecond)
	_, other := dial("127.2.0.1", time.Minute)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, _ = earlier.Write([]byte{1})
	_, err = accepted.Read(make([]byte, 1))
	shunner.mu.Unlock()
	require.Error(t, shunned)
	require.NoError(t, other)
	require.NoError(t, err)

	_, err = dial("127.1.0.1", time.Minute)
	require.NoError(t, err, "TCP tries again by itself")
}

func TestListenersTakeAFilterWhereTheKernelHasMultipathTCP(t *testing.T) {
	t.Setenv("GODEBUG", "http2debug=0")
	require.True(t, new(net.ListenConfig).MultipathTCP(), "Go's default has changed")
	require.NoError(t, ListenByPlainTCP())
	require.False(t, new(net.ListenConfig).MultipathTCP())
}
