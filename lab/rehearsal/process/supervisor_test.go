package process

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func shell(name, script string) Command {
	return Command{Name: name, Path: "/bin/sh", Args: []string{"-c", script}}
}

func TestOnlyAnUnaskedExitIsReported(t *testing.T) {
	exits := make(chan string, 3)
	s, err := NewSupervisor(t.TempDir(), func(name string, err error) { exits <- fmt.Sprint(name, ": ", err) })
	require.NoError(t, err)
	defer s.Close()

	require.NoError(t, s.Start(shell("killed", "exec sleep 600")))
	require.NoError(t, s.Start(shell("paused", "exec sleep 600")))
	s.Kill("killed")
	s.Pause("paused")
	s.Stop("paused", time.Hour)
	require.False(t, s.Running("killed") || s.Running("paused"))

	require.NoError(t, s.Start(shell("crashed", "echo 'panic: the cause'; seq 100; exit 3")))
	require.Equal(t, "crashed: exit status 3", <-exits)
	require.Contains(t, s.Tail("crashed"), "panic: the cause")
}

// The test runs itself as a supervisor with a paused child and a grandchild.
// Both hold a named pipe open, which therefore ends only when they are gone.
func TestNothingOutlivesAKilledSupervisor(t *testing.T) {
	const role = "SUPERVISE_IN"
	if dir := os.Getenv(role); dir != "" {
		s, err := NewSupervisor(dir, func(string, error) {})
		require.NoError(t, err)
		script := fmt.Sprintf("trap '' HUP; exec >%q; sleep 600 & echo up; kill -s STOP $$; wait", filepath.Join(dir, "pipe"))
		require.NoError(t, s.Start(shell("child", script)))
		require.NoError(t, s.Wait(t.Context(), "child"))
		return
	}

	dir := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	supervisor := exec.Command(os.Args[0], "-test.run", t.Name())
	supervisor.Env = append(os.Environ(), role+"="+dir)
	require.NoError(t, supervisor.Start())
	pipe, err := os.Open(filepath.Join(dir, "pipe"))
	require.NoError(t, err)
	defer pipe.Close()
	_, err = bufio.NewReader(pipe).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, supervisor.Process.Kill())
	require.Error(t, supervisor.Wait())
	ended := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, pipe)
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("a process was left behind")
	}
}
