package process

import (
	"time"

	"github.com/prometheus/procfs"
)

// Threads is what a process's threads are doing at one moment.
type Threads struct {
	Runnable int  // on a core, or waiting for one
	OnDisk   int  // in a wait that no signal ends, as for a read or a sync
	Stopped  bool // by a signal
}

// Threads reports false as [Supervisor.Usage] does.
func (s *Supervisor) Threads(name string) (t Threads, known bool) {
	threads := s.threadsOf(name)
	for _, thread := range threads {
		switch stat, _ := thread.Stat(); stat.State { // one that has just ended has none
		case "R":
			t.Runnable++
		case "D":
			t.OnDisk++
		case "T":
			t.Stopped = true
		}
	}
	return t, len(threads) > 0
}

// Queued is how long a process's threads have waited for a core, all together.
func (s *Supervisor) Queued(name string) (queued time.Duration) {
	for _, thread := range s.threadsOf(name) {
		stat, _ := thread.Schedstat() // zero if it has just ended
		queued += time.Duration(stat.WaitingNanoseconds)
	}
	return queued
}

func (s *Supervisor) threadsOf(name string) procfs.Procs {
	c := s.find(name)
	if c == nil {
		return nil
	}
	threads, _ := procfs.AllThreads(c.process.Pid) // none, if it has just ended
	return threads
}
