// Command ci runs the project's tests and checks from one pool of cores, the longest first.
// CONTRIBUTING.md says how to use it, and journal/ci.md why it is so.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"time"
)

type options struct {
	root, out, table string
	suites           []string
	packages, tests  *regexp.Regexp // nil for all
	cores            int
	timeout          time.Duration
}

func main() {
	reapIfAsked()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	passed, err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(2)
	}
	if !passed {
		os.Exit(1)
	}
}

func parse(args []string) (o options, err error) {
	o.cores = runtime.GOMAXPROCS(0) // which obeys taskset, and a container's quota
	o.timeout = 20 * time.Minute
	if o.cores < 8 {
		o.timeout = time.Hour
	}
	pattern := func(into **regexp.Regexp) func(string) error {
		return func(text string) (err error) {
			if text != "" {
				*into, err = regexp.Compile(text)
			}
			return err
		}
	}
	flags := flag.NewFlagSet("ci", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintf(flags.Output(), "usage: ci [flags] SUITE...\nThe suites are %s, or all.\n", strings.Join(suiteNames(), ", "))
		flags.PrintDefaults()
	}
	flags.StringVar(&o.root, "root", ".", "the repository")
	flags.Func("pkg", "run only in the folders that match this `regexp`, such as ^node$", pattern(&o.packages))
	flags.Func("run", "run only the top-level tests that match this `regexp`", pattern(&o.tests))
	flags.DurationVar(&o.timeout, "timeout", o.timeout, "the limit for one process of tests")
	if err := flags.Parse(args); err != nil {
		return o, err
	}
	if o.suites, err = chooseSuites(flags.Args()); err != nil {
		return o, err
	}
	if o.root, err = filepath.Abs(o.root); err != nil {
		return o, err
	}
	o.out, o.table = filepath.Join(o.root, "out", "ci"), filepath.Join(o.root, "lab", "ci", "costs.tsv")
	return o, nil
}

func run(ctx context.Context, args []string, stdout io.Writer) (passed bool, err error) {
	o, err := parse(args)
	if err != nil {
		return false, err
	}
	table, err := readCosts(o.table)
	if err != nil {
		return false, err
	}
	release, err := claim(o.out)
	if err != nil {
		return false, err
	}
	defer release()

	knownBugs := filepath.Join(o.out, "known-bugs.txt")
	report := newReport(stdout, o.out)
	workers := &pool{
		cores: float64(o.cores), crowded: watchLoad(ctx), finished: report.finished, waiting: report.waiting,
		execute: func(ctx context.Context, j *job) result {
			return execute(ctx, j, o.out, append(toolchainFor(o.root, j), "KNOWN_BUGS_REPORT="+knownBugs)...)
		},
	}
	fmt.Fprintf(stdout, "Running %s on %d cores.\n", strings.Join(o.suites, ", "), o.cores)
	jobs := workers.run(ctx, newPlan(o, table).jobs())

	// The summary comes first, since a full disk may be why tests failed.
	passed = report.summary(jobs, knownBugs, o.cores)
	return passed, errors.Join(
		os.WriteFile(filepath.Join(o.out, "times.tsv"), report.times(jobs), 0o644),
		os.WriteFile(filepath.Join(o.out, "costs.tsv"), table.renewed(jobs, o.root).format(), 0o644))
}

// claim empties the folder for a run's output, unless another run is using it.
func claim(out string) (release func(), err error) {
	if err := os.MkdirAll(filepath.Dir(out), 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Create(out + ".lock")
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("another run is using %s: %w", out, err)
	}
	binaries := filepath.Join(out, "bin")
	release = func() { _, _ = os.RemoveAll(binaries), lock.Close() }
	return release, errors.Join(os.RemoveAll(out), os.MkdirAll(binaries, 0o755), os.MkdirAll(filepath.Join(out, "logs"), 0o755))
}
