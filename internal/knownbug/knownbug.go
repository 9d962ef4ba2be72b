// Package knownbug marks a test as expected to fail, which Go has no way to say.
package knownbug

import (
	"context"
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

// Open says that the test shows a bug that docs/known-issues.md lists under this id, or a limit in docs/trust.md. It comes first in the test:
//
//	if knownbug.Open(t, "G7") {
//		return
//	}
//
// It runs the test in a process of its own, where it returns false, so a test may fail even by a panic or by hanging.
// It says how that ended, and never fails: a test that shows its bug only most of the time must not make CI flaky.
func Open(t *testing.T, id string) bool {
	t.Helper()
	return OpenFor(t, id, usualLimit)
}

// OpenFor is [Open] for a test that would need longer to pass.
func OpenFor(t *testing.T, id string, limit time.Duration) bool {
	t.Helper()
	if os.Getenv(inEarnest) != "" {
		return false
	}
	output, outcome := runApart(t, limit)
	line := fmt.Sprintf("known bug %s: %s %s", id, t.Name(), outcome)
	t.Logf("%s\n%s", line, indent(output))
	if path := os.Getenv(report); path != "" {
		if err := appendLine(path, line); err != nil {
			t.Log(err)
		}
	}
	return true
}

func runApart(t *testing.T, allowed time.Duration) (output []byte, outcome string) {
	if deadline, ok := t.Deadline(); ok {
		allowed = min(allowed, time.Until(deadline)/2) // the package's other tests need the rest
	}
	ctx, cancel := context.WithTimeout(t.Context(), allowed)
	defer cancel()

	// A test that is killed cannot remove its files. This name is short, as the paths of sockets must be.
	scratch, err := os.MkdirTemp("", "bug")
	if err != nil {
		return nil, "could not be run: " + err.Error()
	}
	defer os.RemoveAll(scratch)

	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run="+pattern(t.Name()))
	cmd.Env = append(os.Environ(), inEarnest+"=1", "TMPDIR="+scratch)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	output, err = cmd.CombinedOutput()
	if cmd.Process == nil {
		return nil, "could not be run: " + err.Error()
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // nor can it stop its nodes

	switch {
	case cmd.ProcessState.Success():
		return output, "PASSED. If the bug is fixed, remove the mark, and its line in the README."
	case ctx.Err() != nil:
		return output, fmt.Sprintf("had not passed after %s.", allowed.Round(time.Second))
	default:
		return output, "failed, as expected."
	}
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
