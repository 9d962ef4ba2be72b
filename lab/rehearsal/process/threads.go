package process

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Threads is what a process's threads are doing at one moment.
type Threads struct {
	Runnable int  // on a core, or waiting for one
	OnDisk   int  // in a wait that no signal ends, as for a read or a sync
	Stopped  bool // by a signal
}

// Threads reports false as [Supervisor.Usage] does.
func (s *Supervisor) Threads(name string) (t Threads, known bool) {
	c := s.find(name)
	if c == nil {
		return Threads{}, false
	}
	return threadsOf(c.process.Pid)
}

// threadsOf runs several times a second on a validator's own cores. So it does without procfs,
// which parses all the fields of each thread, and makes three times the system calls.
func threadsOf(pid int) (t Threads, known bool) {
	tasks, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return Threads{}, false
	}
	defer tasks.Close()
	threads, _ := tasks.Readdirnames(0) // none, if it has just ended
	var stat [64]byte                   // enough for an id, a name and a state
	for _, thread := range threads {
		file, err := unix.Openat(int(tasks.Fd()), thread+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue // it has just ended
		}
		size, _ := unix.Read(file, stat[:])
		_ = unix.Close(file) // it was only read
		switch stateIn(stat[:max(0, size)]) {
		case 'R':
			t.Runnable++
		case 'D':
			t.OnDisk++
		case 'T':
			t.Stopped = true
		}
	}
	return t, len(threads) > 0
}

// stateIn finds the letter after a thread's name, which is in brackets and may hold some. It returns zero if there is none.
func stateIn(stat []byte) byte {
	if end := bytes.LastIndexByte(stat, ')'); end >= 0 && end+2 < len(stat) {
		return stat[end+2]
	}
	return 0
}

// Queued is how long a process's threads have waited for a core, all together.
func (s *Supervisor) Queued(name string) (queued time.Duration) {
	c := s.find(name)
	if c == nil {
		return 0
	}
	threads, _ := procfs.AllThreads(c.process.Pid) // none, if it has just ended
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // zero if it has just ended
		queued += time.Duration(stat.WaitingNanoseconds)
	}
	return queued
}
