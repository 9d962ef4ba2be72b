package wire

import (
	"io"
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
	cpu := func() float64 {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
	}
	before := cpu()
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
	b.ReportMetric((cpu()-before)/float64(b.N*streams*answer)*1e9, "cpu-s/GB")
}
