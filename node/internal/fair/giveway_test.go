package fair

import (
	"net"
	"sync"
	"testing"
	"time"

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
	strain(t)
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
	leave, err := turnstile.Await(t.Context(), Client{}) // as one does that is waiting for a core
	require.NoError(t, err)
	_, public := reading("192.0.2.1")
	evicted, closed := reading("192.0.2.2")
	_, private := reading("10.0.0.1")
	require.NoError(t, <-private)
	require.NoError(t, evicted.Close())
	require.Error(t, <-closed)
	require.Never(t, func() bool { return len(public) > 0 }, 20*strained, strained)
	leave()
	require.NoError(t, <-public)
}

// [Turns] serves the least served address first, so each connection must wait there under its own.
func TestConnectionsWaitAtTheTurnstileByAddress(t *testing.T) {
	strain(t)
	leave, err := turnstile.Await(t.Context(), Client{})
	require.NoError(t, err)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer leave()
	for _, ip := range []string{"192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.2"} {
		conn, err := Listen(from{ip: ip}, 0).Accept()
		require.NoError(t, err)
		readers.Go(func() { _, _ = conn.Read(make([]byte, 1)) })
	}
	require.Eventually(t, func() bool {
		waiting := map[Client]int{}
		turnstile.change(func() {
			for client, line := range turnstile.waiting {
				waiting[client] = len(line)
			}
		})
		return waiting[ClientAt("192.0.2.1:1")] == 3 && waiting[ClientAt("192.0.2.2:1")] == 1
	}, 30*time.Second, time.Millisecond)
}

// held returns a public connection whose turnstile lets nobody through until leave is called, and the client's end.
func held(t *testing.T, ip string) (server, client net.Conn, leave func()) {
	strain(t)
	leave, err := turnstile.Await(t.Context(), Client{})
	require.NoError(t, err)
	t.Cleanup(leave)
	server, client = net.Pipe()
	server = newGivingWay(server, ClientAt(ip+":1"))
	t.Cleanup(func() { _ = server.Close() })
	return server, client, leave
}

func waitsAtTheTurnstile(ip string) (waits bool) {
	turnstile.change(func() { waits = len(turnstile.waiting[ClientAt(ip+":1")]) > 0 })
	return waits
}

func TestBroadcastsPassTheTurnstileWhileTheyReachTheDoor(t *testing.T) {
	const ip, size = "192.0.2.7", 50_000
	server, client, _ := held(t, ip)
	request := append([]byte(`{"method":"broadcast_tx_sync"`), make([]byte, size)...)
	read := func() error {
		go func() { _, _ = client.Write(request) }()
		_, err := server.Read(make([]byte, len(request)))
		return err
	}
	for range 2 * allowanceSaved / allowanceIn / (size * byteCost) {
		require.NoError(t, read())
		NoteBroadcast(ClientAt(ip+":1"), size/2)
	}
	broadcasts = NewAllowances()
	t.Cleanup(func() { broadcasts = NewAllowances() })
	for range (allowanceSaved + longestDebt) / allowanceIn / junkCost {
		NoteJunk(ClientAt(ip + ":1"))
	}
	done := make(chan error)
	go func() { done <- read() }()
	require.Eventually(t, func() bool { return waitsAtTheTurnstile(ip) }, time.Minute, time.Millisecond)
	require.NoError(t, server.Close())
	require.Error(t, <-done)
}

func TestAWaitAtTheTurnstileDoesNotCountAgainstTheClient(t *testing.T) {
	const ip = "192.0.2.8"
	server, client, leave := held(t, ip)
	deadline := time.Now().Add(time.Hour)
	require.NoError(t, server.SetReadDeadline(deadline))
	go func() { _, _ = client.Write([]byte{1}) }()
	go func() {
		for !waitsAtTheTurnstile(ip) {
			time.Sleep(time.Millisecond)
		}
		leave()
	}()
	_, err := server.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Greater(t, server.(*givingWay).deadline, deadline)
}
