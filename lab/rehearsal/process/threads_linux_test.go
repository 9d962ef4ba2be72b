package process

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAThreadsStateFollowsWhateverItsNameIs(t *testing.T) {
	require.EqualValues(t, 'D', stateIn([]byte("12 (a) R (b) D 1 12 0")))
	require.Zero(t, stateIn(nil))
	runtime.LockOSThread() // or it may move between threads, and find each asleep
	defer runtime.UnlockOSThread()
	threads, known := threadsOf(os.Getpid())
	require.True(t, known)
	require.Positive(t, threads.Runnable, "the thread that looks")
	require.False(t, threads.Stopped)
}

func BenchmarkALookAtThirtyThreads(b *testing.B) {
	for range 25 {
		go func() {
			runtime.LockOSThread()
			<-b.Context().Done()
		}()
	}
	cpu := func() int64 {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return used.Utime.Nano() + used.Stime.Nano()
	}
	before := cpu()
	for b.Loop() {
		threadsOf(os.Getpid())
	}
	b.ReportMetric(float64(cpu()-before)/float64(b.N)/float64(time.Microsecond), "cpu-µs/look")
}
