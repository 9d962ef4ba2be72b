// Package subprocess has a node do one task in a second process, which runs the same command line and then ends.
//
// An application can be built only once in a process: wasmvm, for one, keeps its folder locked until the process
// ends, and panics if it finds it so. The node saves that once for following the chain, and leaves every other use to a subprocess.
package subprocess

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// variable holds the name of the task that a process is to run.
const variable = "CHANGEOVER_SUBPROCESS"

// The pipes between the two processes, as the second sees them.
const (
	requestFile  = 3
	replyFile    = 4
	handoverFile = 5
)

// A Task takes a Request and gives a Result, both of which travel as JSON. Its value is its name.
type Task[Request, Result any] string

type reply[Result any] struct {
	Result  Result
	Failure string
}

// Asked reports whether this process is there only to run a task.
func Asked() bool { return os.Getenv(variable) != "" }

// Send has a new process run the task, and returns once that has ended.
func (t Task[Request, Result]) Send(ctx context.Context, request Request) (result Result, err error) {
	path, err := program()
	if err != nil {
		return result, err
	}
	handed, err := handover()
	if err != nil {
		return result, err
	}
	defer handed.Close()
	theirRequests, requests, err := os.Pipe()
	if err != nil {
		return result, err
	}
	defer requests.Close() // and no sooner: see Serve
	replies, theirReplies, err := os.Pipe()
	if err != nil {
		return result, errors.Join(err, theirRequests.Close())
	}
	defer replies.Close()

	cmd := exec.CommandContext(ctx, path)
	cmd.Args, cmd.Env = os.Args, append(environment(handoverFile), variable+"="+string(t))
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{theirRequests, theirReplies, handed}
	if err := errors.Join(cmd.Start(), theirRequests.Close(), theirReplies.Close()); err != nil {
		return result, err
	}
	var answer reply[Result]
	err = errors.Join(json.NewEncoder(requests).Encode(request), json.NewDecoder(replies).Decode(&answer))
	if ended := cmd.Wait(); err != nil {
		return result, fmt.Errorf("the process that was to %s gave no answer: %w", t, errors.Join(ended, err))
	}
	if answer.Failure != "" {
		return result, errors.New(answer.Failure)
	}
	return answer.Result, nil
}

// Serve runs the task, if it is the one that this process was asked for. A panic is a failure like any other.
func (t Task[Request, Result]) Serve(run func(Request) (Result, error)) error {
	if os.Getenv(variable) != string(t) {
		return nil
	}
	requests, replies := os.NewFile(requestFile, "requests"), os.NewFile(replyFile, "replies")
	var request Request
	if err := json.NewDecoder(requests).Decode(&request); err != nil {
		return err
	}
	// The node may have been killed while this process started, and the next be running. The watch below can be too late for that.
	if _, err := replies.WriteString("\n"); err != nil {
		return fmt.Errorf("the node is gone: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, requests)
		os.Exit(1) // The node is gone, and the next must not find its files in use.
	}()
	return json.NewEncoder(replies).Encode(attempt(run, request))
}

func attempt[Request, Result any](run func(Request) (Result, error), request Request) (answer reply[Result]) {
	defer func() {
		if cause := recover(); cause != nil {
			answer.Failure = fmt.Sprint(cause)
		}
	}()
	var err error
	if answer.Result, err = run(request); err != nil {
		answer.Failure = err.Error()
	}
	return answer
}
