package process

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process has cost since it last started.
type Usage struct {
	CPU          time.Duration
	Kernel       time.Duration // its part of that
	Uptime       time.Duration
	PeakRSSBytes int64
	RSSBytes     int64
}

// Usage reports false if the process isn't running, or the system has no /proc.
func (s *Supervisor) Usage(name string) (Usage, bool) {
	c := s.find(name)
	if c == nil {
		return Usage{}, false
	}
	return usageOf(c.process.Pid, c.started)
}

var started = time.Now()

// OwnUsage is that of the calling process.
func OwnUsage() (Usage, bool) { return usageOf(os.Getpid(), started) }

func usageOf(pid int, started time.Time) (Usage, bool) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, false
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	return Usage{
		CPU:          time.Duration(stat.CPUTime() * float64(time.Second)),
		Kernel:       time.Duration(procfs.ProcStat{STime: stat.STime}.CPUTime() * float64(time.Second)),
		Uptime:       time.Since(started),
		PeakRSSBytes: int64(status.VmHWM),
		RSSBytes:     int64(status.VmRSS),
	}, statErr == nil && statusErr == nil
}
