package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A limit on the size of files stands for a disk that is full only between two of the node's looks at its free space.
func TestAValidatorWhoseDiskWasFullForAMomentSignsAgainOrEnds(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	validator, other := nodes[0], nodes[1]
	start(nodes...)
	validator.awaitReady(3)
	other.signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second) // it has said all that it can, so its next write is to the consensus log, before a vote

	var roomy unix.Rlimit
	pid := validator.cmd.Process.Pid
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &roomy))
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: roomy.Max}, nil))
	other.signal(syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &roomy, nil) // it may have ended

	height := other.status().Height
	require.Eventually(t, func() bool {
		return len(validator.exited) > 0 || other.status().Height > height+2
	}, 30*time.Second, 100*time.Millisecond, "it is up, and signs nothing")
}
