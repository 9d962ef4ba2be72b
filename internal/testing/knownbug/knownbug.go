// Package knownbug marks a test as expected to fail, which Go has no way to say.
package knownbug

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	// inEarnest is set for the process that runs a marked test. Set it by hand to see that test fail.
	inEarnest = "KNOWN_BUGS_FAIL"
	// report names a file that gets a line for each marked test, since `go test` shows nothing of those that pass.
	report = "KNOWN_BUGS_REPORT"

	// usualLimit is how long a marked test may run. Many of them fail by waiting.
	usualLimit = 3 * time.Minute
)

// Open says that the test shows the bug that README.md lists under this id, by a failure whose output
// matches a regular expression. It comes first in the test:
//
//	if knownbug.Open(t, "G7", "the payment was lost") {
//		return
//	}
//
// It runs the test in a process of its own, where it returns false, so that failure may be a panic. The mark holds for
// nothing else: the test fails if it ends in any other way, and so also once the bug has gone.
func Open(t *testing.T, id, failure string) bool {
	t.Helper()
	return OpenFor(t, id, failure, usualLimit)
}

// OpenFor is [Open] for a test that needs longer.
func OpenFor(t *testing.T, id, failure string, limit time.Duration) bool {
	t.Helper()
	if os.Getenv(inEarnest) != "" {
		return false
	}
	output, ended := runApart(t, limit)
	t.Logf("known bug %s:\n%s", id, indent(output))
	if err := judge(output, ended, regexp.MustCompile(failure)); err != nil {
		t.Errorf("known bug %s: %v", id, err)
	} else if path := os.Getenv(report); path != "" {
		if err := appendLine(path, fmt.Sprintf("known bug %s: %s failed, as expected.", id, t.Name())); err != nil {
			t.Log(err)
		}
	}
	return true
}

// judge returns why the mark does not hold for a run that ended so, or nil.
func judge(output []byte, ended error, failure *regexp.Regexp) error {
	switch {
	case failure.MatchString(""):
		return errors.New("the mark would hold for any failure")
	case ended == nil:
		return errors.New("the test passed: if the bug is fixed, remove the mark, and its row in README.md")
	case !errors.As(ended, new(*exec.ExitError)):
		return fmt.Errorf("the test did not run to its end: %w", ended)
	case !failure.Match(output):
		return fmt.Errorf("the test failed, but not with %q", failure)
	}
	return nil
}

func runApart(t *testing.T, allowed time.Duration) (output []byte, ended error) {
	if deadline, ok := t.Deadline(); ok {
		allowed = min(allowed, time.Until(deadline)/2) // the package's other tests need the rest
	}
	ctx, cancel := context.WithTimeout(t.Context(), allowed)
	defer cancel()

	// A test that is killed cannot remove its files. This name is short, as the paths of sockets must be.
	scratch, err := os.MkdirTemp("", "bug")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)

	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run="+pattern(t.Name()))
	cmd.Env = append(os.Environ(), inEarnest+"=1", "TMPDIR="+scratch)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	output, err = cmd.CombinedOutput()
	if cmd.Process == nil {
		return nil, err
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // nor can it stop its nodes
	if cmd.ProcessState.Success() {
		return output, nil
	}
	return output, cmp.Or(ctx.Err(), err)
}

// pattern matches one test or subtest alone.
func pattern(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}

// indent keeps the tools that read a test's output from taking the other process's verdict for this one's.
func indent(output []byte) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintln(file, line)
	return err
}
