package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// shownLines is how much of the beginning, and of the end, of a failure's output is printed. Its log has the rest.
const shownLines = 60

// report says how each job ends, and at last how they all did.
type report struct {
	w     io.Writer
	out   string
	began time.Time

	passes   int
	skips    []string
	failures []failure
	// stopped are the jobs that an interruption ended.
	stopped []*job
}

func newReport(w io.Writer, out string) *report { return &report{w: w, out: out, began: time.Now()} }

func (r *report) say(format string, args ...any) {
	elapsed := int(time.Since(r.began).Seconds())
	fmt.Fprintf(r.w, "%2d:%02d %s\n", elapsed/60, elapsed%60, fmt.Sprintf(format, args...))
}

func (r *report) finished(j *job) {
	output := j.output()
	failures := r.count(j, output)
	if errors.Is(j.err, errInterrupted) {
		r.stopped = append(r.stopped, j)
	}
	if len(failures) == 0 {
		if j.err == nil && (j.wall >= quickTest || !j.step && j.test == "") {
			r.say("ok   %s (%.0f s, %.0f s of CPU)", j, j.wall, j.cpu)
		}
		return
	}
	output = strings.ReplaceAll(output, marker, "")
	log := filepath.Join(r.out, "failed", filepath.Base(j.log))
	if os.MkdirAll(filepath.Dir(log), 0o755) != nil || os.WriteFile(log, []byte(output), 0o644) != nil {
		log = j.log
	}
	for _, f := range failures {
		r.say("FAIL %s (%.0f s)", f.name, j.wall)
		said := cmp.Or(strings.TrimRight(f.output, "\n"), fmt.Sprint("It said nothing: ", j.err))
		r.failures = append(r.failures, failure{f.name, log, said})
	}
	lines := strings.Split(strings.TrimSpace(output), "\n")
	if left := len(lines) - 2*shownLines; left > 0 {
		lines = slices.Replace(lines, shownLines, shownLines+left, fmt.Sprintf("... %d more lines are in %s", left, log))
	}
	for _, line := range lines {
		fmt.Fprintf(r.w, "      | %.300s\n", line)
	}
}

// count adds up a job's passes and skips, and returns its failures. A Go test passes only if it says so.
func (r *report) count(j *job, output string) (failures []failure) {
	found, interrupted := verdicts(output), errors.Is(j.err, errInterrupted)
	for _, name := range j.tests {
		test := key{j.suite, j.folder, name}.String()
		switch found[name] {
		case "PASS":
			r.passes++
		case "SKIP":
			r.skips = append(r.skips, test)
		case "FAIL":
			failures = append(failures, failure{name: test, output: outputOf(name, output)})
		default:
			if !interrupted {
				failures = append(failures, failure{name: test + ": its process ended with no verdict on it", output: outputOf(name, output)})
			}
		}
	}
	switch {
	case j.err != nil && !interrupted && len(failures) == 0:
		failures = append(failures, failure{name: fmt.Sprint(j, ": ", j.err), output: outputOf("", output)})
	case j.err == nil && j.tests == nil && !j.step:
		r.passes++
	}
	return failures
}

func (r *report) waiting(jobs []*job) {
	in := func(s state) []*job {
		return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.state != s })
	}
	active := in(running)
	oldest := slices.MinFunc(active, func(a, b *job) int { return a.began.Compare(b.began) })
	r.say("...  %d failed so far. %d jobs wait and %d run, the oldest for %s: %s",
		len(r.failures), len(in(queued)), len(active), time.Since(oldest.began).Round(time.Second), oldest)
	printCauses(r.w, r.failures) // in case the runner is killed before its summary
}

// times is a table of the jobs that ran, the longest first.
func (r *report) times(jobs []*job) []byte {
	times := []byte("job\tbegan at\twall\tCPU\tcores given\n")
	for _, j := range slices.SortedStableFunc(slices.Values(jobs), byWall) {
		if j.state != blocked {
			times = fmt.Appendf(times, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", j, j.began.Sub(r.began).Seconds(), j.wall, j.cpu, j.cores)
		}
	}
	return times
}

func byWall(a, b *job) int { return cmp.Compare(b.wall, a.wall) }

// summary ends with the failures and the count.
func (r *report) summary(jobs []*job, knownBugs string, cores int) (ok bool) {
	var cpu float64
	unrun := map[string]int{}
	for _, j := range jobs {
		if cpu += j.cpu; j.state == blocked {
			unrun[j.err.Error()] += max(1, len(j.tests))
		}
	}
	fmt.Fprintf(r.w, "\nThat took %.0f s, and %.0f s of CPU, which is %.0f s of all %d cores. Logs and times are in %s.\n",
		time.Since(r.began).Seconds(), cpu, cpu/float64(cores), cores, r.out)

	bugs, _ := os.ReadFile(knownBugs) // which only a test of a known bug creates
	fmt.Fprint(r.w, strings.Join(slices.Sorted(strings.Lines(string(bugs))), ""))
	for _, skip := range slices.Sorted(slices.Values(r.skips)) {
		fmt.Fprintln(r.w, "SKIP", skip)
	}
	r.printStopped()
	printLastLines(r.w, r.failures)
	failures := len(r.failures) + len(r.stopped)
	for _, reason := range slices.Sorted(maps.Keys(unrun)) {
		fmt.Fprintf(r.w, "FAIL %d not run, because %s\n", unrun[reason], reason)
		failures += unrun[reason]
	}
	printCauses(r.w, r.failures)
	if r.passes+failures == 0 {
		fmt.Fprintln(r.w, "No test was run: see that -pkg and -run match some.")
	}
	fmt.Fprintf(r.w, "%d passed, %d failed\n", r.passes, failures)
	return failures == 0 && r.passes > 0
}

// printStopped shows where the oldest of the interrupted jobs was, since it may have hung.
func (r *report) printStopped() {
	if len(r.stopped) == 0 {
		return
	}
	slices.SortFunc(r.stopped, byWall)
	oldest := r.stopped[0]
	printLastLines(r.w, []failure{{oldest.String(), oldest.log, strings.TrimSpace(strings.ReplaceAll(oldest.output(), marker, ""))}})
	for _, j := range slices.Backward(r.stopped) {
		fmt.Fprintf(r.w, "FAIL %s: interrupted after %.0f s\n", j, j.wall)
	}
}
