package process

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// SignalChildren signals whatever a process has itself started, as a relayer does Hermes.
// It needs Linux's /proc to find them.
func (s *Supervisor) SignalChildren(name string, sig syscall.Signal) {
	c := s.find(name)
	if c == nil {
		return
	}
	parent := []byte("\nPPid:\t" + strconv.Itoa(c.process.Pid) + "\n")
	files, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, file := range files {
		status, _ := os.ReadFile(filepath.Clean(file)) // a process that has just ended has no parent
		if pid, err := strconv.Atoi(filepath.Base(filepath.Dir(file))); err == nil && bytes.Contains(status, parent) {
			_ = syscall.Kill(pid, sig)
		}
	}
}
