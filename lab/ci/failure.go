package main

import (
	"fmt"
	"io"
	"regexp"
	"strings"
)

// A host of CI may keep only the end of the output. So all the failures share these numbers of bytes.
const (
	roomForLines, mostForOnesLines = 24_000, 4_000
	roomForCauses, mostForOneCause = 2_400, 600
)

// failure is a test or step that did not pass.
type failure struct {
	name, log string
	output    string // its own
}

func printLastLines(w io.Writer, failures []failure) {
	for _, f := range failures {
		f.printLastLines(w, min(mostForOnesLines, roomForLines/len(failures)))
	}
}

func printCauses(w io.Writer, failures []failure) {
	for _, f := range failures {
		fmt.Fprintf(w, "FAIL %s\n       %s\n", f.name, f.cause(min(mostForOneCause, roomForCauses/len(failures))))
	}
}

// printLastLines begins with the first complaint, which the logs of a network's nodes may have left far behind.
func (f failure) printLastLines(w io.Writer, room int) {
	text := f.output
	if len(text) > room {
		text = "..." + last(text, room)
		if at := complaint.FindStringIndex(f.output); at != nil && at[0] < len(f.output)-room {
			text = first(f.output[at[0]:], room/2) + "...\n..." + last(f.output, room/2)
		}
	}
	fmt.Fprintf(w, "The last lines of %s, from %s:\n  | %s\n", f.name, f.log, strings.ReplaceAll(text, "\n", "\n  | "))
}

var (
	// complaint is how testify, Go's runtime, its race detector and Node's runner begin to report a failure.
	complaint = regexp.MustCompile(`(?m)^( *\tError Trace:|panic: |fatal error: |WARNING: DATA RACE| *not ok \d|✖ failing tests)`)
	// stack is testify's. Its last line is the test's own.
	stack = regexp.MustCompile(`(?s)^\s*Error Trace:.*?([^/\s]+)\s+Error:`)
)

// cause is one line: the beginning of the first complaint, or else the end of the output.
func (f failure) cause(room int) string {
	oneLine := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	if at := complaint.FindStringIndex(f.output); at != nil {
		return first(oneLine(stack.ReplaceAllString(f.output[at[0]:], "$1:")), room)
	}
	return last(oneLine(f.output), room)
}

func first(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(bytes, len(text))], "")
}

func last(text string, bytes int) string {
	return strings.ToValidUTF8(text[max(0, len(text)-bytes):], "")
}

var framing = regexp.MustCompile(marker + `(?:=== \w+|--- \w+:) *([^\s/]*).*\n?`)

// outputOf leaves out of a process's output what its other tests wrote. A test with no verdict keeps it all,
// since a crash or a timeout is printed under whichever test spoke last.
func outputOf(test, output string) string {
	var own strings.Builder
	_, judged := verdicts(output)[test]
	mine, from := !judged, 0
	for _, at := range framing.FindAllStringSubmatchIndex(output, -1) {
		if mine {
			own.WriteString(output[from:at[0]])
		}
		mine, from = !judged || output[at[2]:at[3]] == test, at[1]
	}
	if mine {
		own.WriteString(output[from:])
	}
	return own.String()
}
