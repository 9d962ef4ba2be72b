package tree

import (
	"runtime"
	"syscall"
	"time"
)

const (
	// busyShare of the cores, used by the rest of the process, means that blocks may be short of them.
	busyShare = 0.6
	asideStep = 100 * time.Millisecond
)

// A pacer holds a scrub to a twelfth of the cores, and to a third of one, and has it stand aside while the process is busy.
// A scrub keeps a checkpoint and the log from being pruned, so it stands aside for no longer than it has run.
type pacer struct {
	cores  int
	cpu    func() time.Duration // that the process has used
	began  time.Time            // the present step
	credit time.Duration
}

func newPacer() *pacer {
	return &pacer{cores: runtime.GOMAXPROCS(0), cpu: processCPU, began: time.Now()}
}

// rest comes after each step of work. It ends soon after stop is closed.
func (p *pacer) rest(stop <-chan struct{}) {
	busy := p.isBusyDuring(func() { restAfter(p.began, max(2, 12/p.cores-1)) })
	for p.credit += time.Since(p.began); busy && p.credit >= asideStep; p.credit -= asideStep {
		select {
		case <-stop:
			return
		default:
			busy = p.isBusyDuring(func() { time.Sleep(asideStep) })
		}
	}
	p.began = time.Now()
}

func (p *pacer) isBusyDuring(pause func()) bool {
	began, used := time.Now(), p.cpu()
	pause()
	return float64(p.cpu()-used) > busyShare*float64(p.cores)*float64(time.Since(began))
}

func processCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // if it fails, the process seems idle
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
