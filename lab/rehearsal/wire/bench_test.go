package wire

import (
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkAJoinersStreams counts both ends' CPU with the proxy's.
func BenchmarkAJoinersStreams(b *testing.B) {
	const streams, answer, piece = 16, 4 << 20, 128 << 10
	n := New()
	defer n.Close()
	n.Delay(50*time.Millisecond, "server")
	var ends [][2]net.Conn
	for range streams {
		joiner, server := connect(b, n, "joiner", "server")
		ends = append(ends, [2]net.Conn{joiner, server})
	}
	before := cpuSeconds(b)
	for b.Loop() {
		var group errgroup.Group
		for _, end := range ends {
			group.Go(func() (err error) {
				for i, room := 0, make([]byte, piece); i < answer/piece && err == nil; i++ {
					_, err = end[1].Write(room)
					time.Sleep(10 * time.Millisecond)
				}
				return err
			})
			group.Go(func() (err error) {
				for i, room := 0, make([]byte, piece); i < answer/piece && err == nil; i++ {
					_, err = io.ReadFull(end[0], room)
				}
				return err
			})
		}
		require.NoError(b, group.Wait())
	}
	b.ReportMetric((cpuSeconds(b)-before)/float64(b.N*streams*answer)*1e9, "cpu-s/GB")
}

// BenchmarkAValidatorsPeers has small messages at uneven times, both ways. It too counts both ends' CPU.
func BenchmarkAValidatorsPeers(b *testing.B) {
	const peers, messages, size = 12, 100, 1044
	n := New()
	defer n.Close()
	n.Delay(50*time.Millisecond, "validator", "peer")
	var ends [][2]net.Conn
	for range peers {
		validator, peer := connect(b, n, "validator", "peer")
		ends = append(ends, [2]net.Conn{validator, peer}, [2]net.Conn{peer, validator})
	}
	before := cpuSeconds(b)
	for b.Loop() {
		var group errgroup.Group
		for _, end := range ends {
			group.Go(func() (err error) {
				for i, room := 0, make([]byte, size); i < messages && err == nil; i++ {
					_, err = end[0].Write(room)
					time.Sleep(time.Duration(rand.ExpFloat64() * float64(20*time.Millisecond)))
				}
				return err
			})
			group.Go(func() error {
				_, err := io.ReadFull(end[1], make([]byte, messages*size))
				return err
			})
		}
		require.NoError(b, group.Wait())
	}
	b.ReportMetric((cpuSeconds(b)-before)/float64(b.N*len(ends)*messages)*1e6, "cpu-µs/message")
}

func cpuSeconds(b *testing.B) float64 {
	var used syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
}
