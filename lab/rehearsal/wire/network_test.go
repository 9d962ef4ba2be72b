package wire

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connect returns the two ends of a connection that from dialled through the network.
func connect(t testing.TB, n *Network, from, to string) (dialler, target net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, err := n.Open(Route{From: from, To: to, Listen: "127.0.0.1:0", Target: listener.Addr().String()})
	require.NoError(t, err)
	dialler, err = net.Dial("tcp", address)
	require.NoError(t, err)
	target, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialler.Close(); target.Close() })
	return dialler, target
}

func send(conn net.Conn, data []byte) {
	go func() { _, _ = conn.Write(data) }()
}

func requireArrives(t *testing.T, conn net.Conn, want []byte) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	got := make([]byte, len(want))
	_, err := io.ReadFull(conn, got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))
}

func requireSilent(t *testing.T, conn net.Conn) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func newNetwork(t *testing.T) *Network {
	n := New()
	t.Cleanup(n.Close)
	return n
}

var hello = []byte("hello")

func TestAPartitionHoldsBytesAcrossItButNotWithinIt(t *testing.T) {
	n := newNetwork(t)
	a, b := connect(t, n, "a", "b")
	inside, outside := connect(t, n, "a", "c")
	heal := n.Partition("a", "b")

	send(a, hello)
	requireArrives(t, b, hello)
	send(inside, hello)
	send(outside, hello)
	requireSilent(t, outside)
	requireSilent(t, inside)

	heal()
	requireArrives(t, outside, hello)
	requireArrives(t, inside, hello)
}

func TestHealingOnePartitionLeavesAnother(t *testing.T) {
	n := newNetwork(t)
	a, b := connect(t, n, "a", "b")
	healA, healB := n.Partition("a"), n.Partition("b")
	send(a, hello)
	healA()
	requireSilent(t, b)
	healB()
	requireArrives(t, b, hello)
}

func TestAPartitionHidesThatTheOtherEndHasGone(t *testing.T) {
	n := newNetwork(t)
	a, b := connect(t, n, "a", "b")
	heal := n.Partition("a")
	require.NoError(t, a.Close())
	requireSilent(t, b)
	heal()
	require.NoError(t, b.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := b.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestADelayAppliesOnlyToWhatTheProcessSends(t *testing.T) {
	n := newNetwork(t)
	a, b := connect(t, n, "a", "b")
	n.Delay(time.Hour, "b")
	send(a, hello)
	requireArrives(t, b, hello)
	send(b, hello)
	requireSilent(t, a)
}

func TestLongStreamsArriveIntactThroughADelay(t *testing.T) {
	n := newNetwork(t)
	n.Delay(time.Millisecond, "a")
	var ends []net.Conn
	var streams [][]byte
	for range 4 {
		a, b := connect(t, n, "a", "b")
		data := make([]byte, 3*segmentsInFlight*segmentBytes+1)
		_, _ = rand.Read(data)
		send(a, data)
		ends, streams = append(ends, b), append(streams, data)
	}
	for i, b := range ends {
		requireArrives(t, b, streams[i])
	}
}

func TestACapCoversAllConnectionsTogether(t *testing.T) {
	n := newNetwork(t)
	toB, b := connect(t, n, "a", "b")
	c, toC := connect(t, n, "c", "a")
	data := make([]byte, 250_000+segmentBytes)
	rand.Read(data)
	began := time.Now()
	n.Throttle(1_000_000, "a")
	send(toB, data)
	send(toC, data)
	requireArrives(t, b, data)
	requireArrives(t, c, data)
	require.GreaterOrEqual(t, time.Since(began), 500*time.Millisecond)
}

func TestUndoingACapFreesWhatWaitsForIt(t *testing.T) {
	n := newNetwork(t)
	a, b := connect(t, n, "a", "b")
	undo := n.Throttle(1, "b")
	burst := make([]byte, segmentBytes)
	send(a, burst)
	requireArrives(t, b, burst)
	send(a, burst)
	requireSilent(t, b)
	undo()
	requireArrives(t, b, burst)
}
