package main

import (
	"cmp"
	"fmt"
	"io"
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

	passes          int
	skips, failures []string
}

func newReport(w io.Writer, out string) *report { return &report{w: w, out: out, began: time.Now()} }

func (r *report) say(format string, args ...any) {
	elapsed := int(time.Since(r.began).Seconds())
	fmt.Fprintf(r.w, "%2d:%02d %s\n", elapsed/60, elapsed%60, fmt.Sprintf(format, args...))
}

func (r *report) finished(j *job) {
	output := j.output()
	failures := r.count(j, output)
	if len(failures) == 0 {
		if j.wall >= quickTest || !j.step && j.test == "" {
			r.say("ok   %s (%.0f s, %.0f s of CPU)", j, j.wall, j.cpu)
		}
		return
	}
	output = strings.ReplaceAll(output, marker, "")
	log := filepath.Join(r.out, "failed", filepath.Base(j.log))
	if os.MkdirAll(filepath.Dir(log), 0o755) != nil || os.WriteFile(log, []byte(output), 0o644) != nil {
		log = j.log
	}
	for _, failure := range failures {
		r.say("FAIL %s (%.0f s)", failure, j.wall)
		r.failures = append(r.failures, fmt.Sprintf("%s\n       %s", failure, log))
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
func (r *report) count(j *job, output string) (failures []string) {
	found := verdicts(output)
	for _, name := range j.tests {
		test := key{j.suite, j.folder, name}.String()
		switch found[name] {
		case "PASS":
			r.passes++
		case "SKIP":
			r.skips = append(r.skips, test)
		case "FAIL":
			failures = append(failures, test)
		default:
			failures = append(failures, test+": its process ended with no verdict on it")
		}
	}
	switch {
	case j.err != nil && len(failures) == 0:
		failures = append(failures, fmt.Sprint(j, ": ", j.err))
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
}

// summary writes each job's times to a file, and ends with the failures and the count.
func (r *report) summary(jobs []*job, knownBugs string, cores int) (ok bool, err error) {
	jobs = slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(b.wall, a.wall) })
	times := []byte("job\tbegan at\twall\tCPU\tcores given\n")
	var cpu float64
	unrun := map[string]int{}
	for _, j := range jobs {
		if j.state == blocked {
			unrun[j.err.Error()] += max(1, len(j.tests))
			continue
		}
		cpu += j.cpu
		times = fmt.Appendf(times, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", j, j.began.Sub(r.began).Seconds(), j.wall, j.cpu, j.cores)
	}
	if err := os.WriteFile(filepath.Join(r.out, "times.tsv"), times, 0o644); err != nil {
		return false, err
	}
	fmt.Fprintf(r.w, "\nThat took %.0f s, and %.0f s of CPU, which is %.0f s of all %d cores. Logs and times are in %s.\n",
		time.Since(r.began).Seconds(), cpu, cpu/float64(cores), cores, r.out)

	bugs, _ := os.ReadFile(knownBugs) // which only a test of a known bug creates
	fmt.Fprint(r.w, strings.Join(slices.Sorted(strings.Lines(string(bugs))), ""))
	for _, skip := range slices.Sorted(slices.Values(r.skips)) {
		fmt.Fprintln(r.w, "SKIP", skip)
	}
	for _, failure := range slices.Sorted(slices.Values(r.failures)) {
		fmt.Fprintln(r.w, "FAIL", failure)
	}
	failures := len(r.failures)
	for reason, count := range unrun {
		fmt.Fprintf(r.w, "FAIL %d not run, because %s\n", count, reason)
		failures += count
	}
	if r.passes+failures == 0 {
		fmt.Fprintln(r.w, "No test was run: see that -pkg and -run match some.")
	}
	fmt.Fprintf(r.w, "%d passed, %d failed\n", r.passes, failures)
	return failures == 0 && r.passes > 0, nil
}
