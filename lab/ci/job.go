package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// job is one process to run.
type job struct {
	key
	dir     string
	command []string
	needs   []*job

	// cores is how much of the pool it takes, and rank how many seconds of work begin with it.
	cores, rank float64
	// A job that no load can upset, such as a build, runs at a low priority, on what the tests leave idle.
	background bool
	// A step is no test. It is counted only if it fails.
	step bool
	// tests are the Go tests that must each give a verdict. Any other job is one test, judged by its exit code.
	tests []string
	// partial says that it runs only some of the tests that its key stands for.
	partial bool
	// then returns the jobs that follow from the output of one that passed.
	then func(output string) []*job

	state state
	began time.Time
	result
}

// key names a job, in the report and in the table of costs.
type key struct {
	suite  string
	folder string // from the root of the repository
	test   string // empty for all that is in the folder
}

func (k key) String() string {
	return strings.Join(strings.Fields(k.suite+" "+k.folder+" "+k.test), " ")
}

type state int

const (
	queued state = iota
	running
	passed
	failed
	// blocked jobs never ran, because one that they need failed or the run was interrupted.
	blocked
)

type result struct {
	cost
	err error
	log string // the path of its output
}

var unsafeInNames = regexp.MustCompile(`[^\w.]+`)

// execute runs a job once, and ends whatever it leaves running.
func execute(ctx context.Context, j *job, out string, env ...string) (r result) {
	log, err := os.CreateTemp(filepath.Join(out, "logs"), fmt.Sprintf("%.200s-*.log", unsafeInNames.ReplaceAllString(j.String(), "-")))
	if err != nil {
		return result{err: err}
	}
	defer log.Close()
	r.log = log.Name()

	command := j.command
	if j.background {
		command = append([]string{"nice", "-n", "10"}, command...)
	}
	cmd, lifeline, err := underReaper(command)
	if err != nil {
		return result{err: err}
	}
	defer context.AfterFunc(ctx, func() { _ = lifeline.Close() })()
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), env...)
	cmd.Stdout, cmd.Stderr = log, log

	began := time.Now()
	r.err = cmd.Run()
	r.wall = time.Since(began).Seconds()
	if ended := cmd.ProcessState; ended != nil {
		r.cpu = (ended.UserTime() + ended.SystemTime()).Seconds() // with every descendant
	}
	if r.err != nil && ctx.Err() != nil {
		r.err = errInterrupted
	}
	return r
}

func (j *job) output() string {
	text, _ := os.ReadFile(j.log) // a job that never started has none
	return string(text)
}
