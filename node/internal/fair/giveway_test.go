package fair

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// from is a listener whose clients are at one address, and each send a byte.
type from struct {
	net.Listener
	ip string
}

type addressed struct {
	net.Conn
	ip string
}

func (a addressed) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(a.ip), Port: 1} }

func (f from) Accept() (net.Conn, error) {
	server, client := net.Pipe()
	go func() { _, _ = client.Write([]byte{1}) }()
	return addressed{server, f.ip}, nil
}

func TestOnlyPublicConnectionsWaitAtTheTurnstileAndNoneOutlivesItsClosing(t *testing.T) {
	reading := func(ip string) (net.Conn, chan error) {
		conn, err := Listen(from{ip: ip}, 0).Accept()
		require.NoError(t, err)
		read := make(chan error, 1)
		go func() {
			_, err := conn.Read(make([]byte, 1))
			read <- err
		}()
		return conn, read
	}
	turnstile <- struct{}{} // as one does that is waiting for a core
	_, public := reading("192.0.2.1")
	evicted, closed := reading("192.0.2.2")
	_, private := reading("10.0.0.1")
	require.NoError(t, <-private)
	require.NoError(t, evicted.Close())
	require.Error(t, <-closed)
	require.Never(t, func() bool { return len(public) > 0 }, 20*strained, strained)
	<-turnstile
	require.NoError(t, <-public)
}
