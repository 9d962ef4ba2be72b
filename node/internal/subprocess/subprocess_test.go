package subprocess

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	obey   Task[string, int] = "obey"
	occupy Task[string, int] = "occupy"
	// nodeVariable makes the test binary a node, which sends a task to lock the file that it names.
	nodeVariable = "ERRAND_TEST_NODE"
	// replacedVariable makes it one that has another program installed in its place, and then sends a task.
	replacedVariable = "ERRAND_TEST_REPLACED"
)

func TestMain(m *testing.M) {
	var err error
	switch path := os.Getenv(nodeVariable); {
	case Asked():
		err = errors.Join(obey.Serve(serveObey), occupy.Serve(serveOccupy))
	case path != "":
		_, err = occupy.Send(context.Background(), path)
	case os.Getenv(replacedVariable) != "":
		if err = os.Rename(os.Getenv(replacedVariable), os.Args[0]); err == nil {
			_, err = obey.Send(context.Background(), "succeed")
		}
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		panic(err)
	}
}

func serveObey(order string) (int, error) {
	switch order {
	case "fail":
		return 0, errors.New("it failed")
	case "panic":
		panic("it panicked")
	case "exit":
		os.Exit(7)
	}
	return os.Getpid(), nil
}

func serveOccupy(path string) (int, error) {
	file, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err == nil {
		err = syscall.Flock(file, syscall.LOCK_EX)
		time.Sleep(5 * time.Minute)
	}
	return 0, err
}

func TestAnTaskRunsInAnotherProcessAndCannotEndThisOne(t *testing.T) {
	pid, err := obey.Send(t.Context(), "succeed")
	require.NoError(t, err)
	require.NotContains(t, []int{0, os.Getpid()}, pid)
	for order, failure := range map[string]string{"fail": "it failed", "panic": "it panicked", "exit": "exit status 7"} {
		_, err := obey.Send(t.Context(), order)
		require.ErrorContains(t, err, failure)
	}
}

func TestAnTaskEndsWithItsNode(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "lock"))
	require.NoError(t, err)
	defer file.Close()
	free := func() bool {
		return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && syscall.Flock(int(file.Fd()), syscall.LOCK_UN) == nil
	}
	node := exec.CommandContext(t.Context(), os.Args[0])
	node.Env = append(os.Environ(), nodeVariable+"="+file.Name())
	require.NoError(t, node.Start())
	require.Eventually(t, func() bool { return !free() }, time.Minute, 10*time.Millisecond)
	require.NoError(t, node.Process.Kill())
	require.Error(t, node.Wait())
	require.Eventually(t, free, time.Minute, 10*time.Millisecond)
}

func TestTheRunningProgramIsUsedThoughAnotherHasBeenInstalled(t *testing.T) {
	self, err := os.ReadFile(os.Args[0])
	require.NoError(t, err)
	installed, next := filepath.Join(t.TempDir(), "daemon"), filepath.Join(t.TempDir(), "next")
	require.NoError(t, errors.Join(os.WriteFile(installed, self, 0o700), os.WriteFile(next, []byte("#!/bin/sh\nexit 9\n"), 0o700)))
	node := exec.CommandContext(t.Context(), installed)
	node.Env = append(os.Environ(), replacedVariable+"="+next)
	said, err := node.CombinedOutput()
	require.NoError(t, err, "%s", said)
}

// The request is already in the pipe, and the end of that is not noticed at once.
func TestAnTaskDoesNotBeginIfItsNodeIsGone(t *testing.T) {
	theirRequests, requests, err := os.Pipe()
	require.NoError(t, err)
	replies, theirReplies, err := os.Pipe()
	require.NoError(t, err)
	_, err = requests.WriteString(`"exit"` + "\n")
	require.NoError(t, errors.Join(err, replies.Close()))
	task := exec.CommandContext(t.Context(), os.Args[0])
	task.Env, task.ExtraFiles = append(os.Environ(), variable+"="+string(obey)), []*os.File{theirRequests, theirReplies}
	said, _ := task.CombinedOutput()
	require.NoError(t, errors.Join(requests.Close(), theirRequests.Close(), theirReplies.Close()))
	require.Contains(t, string(said), "the node is gone")
}
