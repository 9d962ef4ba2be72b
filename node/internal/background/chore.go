package background

import (
	"context"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
)

// Chore runs work that nobody waits for, such as a scrub, which calls rest after every few milliseconds. It gets a twelfth of the
// cores, and at most a third of one. While a block runs, or the process uses over a third of its cores, it gets next to nothing.
func Chore(ctx context.Context, work func(rest func())) {
	const longestRest = 100 * time.Millisecond // a slow disk has left the cores idle already
	turn := Turn{Client: chores}
	defer turn.End()
	rests, began := max(2, 12/cores.count-1), time.Now()
	usage := meter{since: began, used: cores.used()}
	work(func() {
		turn.End()
		ended, times := time.Now(), rests
		if 3*usage.coresLately() > float64(cores.count) {
			times = busyRests
		}
		wait.Sleep(ctx, min(time.Duration(times)*ended.Sub(began), longestRest))
		for cores.blocks.Load() > 0 && time.Since(ended) < longestRest && wait.Sleep(ctx, slice) {
			continue
		}
		_ = turn.Take(ctx) // the work sees for itself that ctx has ended
		began = time.Now()
	})
}

// busyRests is needed beside [MakeWay], since most of a payment's cost falls outside its block.
const busyRests = 40

// A meter says how many cores the process kept busy in its last whole second.
type meter struct {
	since time.Time
	used  time.Duration
	cores float64
}

func (m *meter) coresLately() float64 {
	if passed := time.Since(m.since); passed >= time.Second {
		used := cores.used()
		*m = meter{time.Now(), used, float64(used-m.used) / float64(passed)}
	}
	return m.cores
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
