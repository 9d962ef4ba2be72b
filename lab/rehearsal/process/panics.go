package process

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"os"
	"slices"

	"example.org/changeover/lab/audit/record"
)

const (
	// lineRead is as much of a line as is searched. What follows is a stack.
	lineRead = 400
	// panicsKept bounds what is told of a process that panics without end.
	panicsKept = 20
)

// The words of Go's runtime begin a line. The others are what CometBFT, the SDK, net/http and our
// node log when they recover.
var (
	crashWords     = []string{"panic: ", "fatal error: "}
	recoveredWords = []string{"panicked", "CONSENSUS FAILURE", "panic recovered", "panic in ", "Panic in ", "panic serving"}
	// These panics are no fault: they are how the SDK ends a transaction, and CometBFT drops a peer for a late block or a malformed message.
	routineWords = []string{"out of gas", "unsolicited BlockResponse", `err="unmarshaling message: `, `err="unwrapping message: `, `err="rejected msg on chID`}
)

// Panics reads a process's whole log. It returns the first few lines that tell of a panic, recovered or not, and how many do.
func (s *Supervisor) Panics(name string) (first []string, count int) {
	log, err := os.Open(s.LogPath(name))
	if err != nil {
		return nil, 0 // it never started
	}
	defer log.Close()
	return findPanics(log)
}

func findPanics(log io.Reader) (first []string, count int) {
	for line := range linesOf(log) {
		if !tellsOfPanic(line) {
			continue
		}
		if count++; count <= panicsKept || record.IsFatal(string(line)) && !slices.ContainsFunc(first, record.IsFatal) {
			line, _, _ = bytes.Cut(line, []byte(" stack="))
			first = append(first, string(bytes.TrimSpace(line)))
		}
	}
	return first, count
}

// linesOf gives the beginning of each line, which is good only until the next.
func linesOf(log io.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		lines := bufio.NewReaderSize(log, 64<<10)
		for begins := true; ; {
			line, err := lines.ReadSlice('\n')
			if begins && !yield(line[:min(len(line), lineRead)]) {
				return
			}
			if begins = err == nil; err != nil && !errors.Is(err, bufio.ErrBufferFull) {
				return
			}
		}
	}
}

func tellsOfPanic(line []byte) bool {
	has := func(words string) bool { return bytes.Contains(line, []byte(words)) }
	return slices.ContainsFunc(crashWords, func(words string) bool { return bytes.HasPrefix(line, []byte(words)) }) ||
		slices.ContainsFunc(recoveredWords, has) && !slices.ContainsFunc(routineWords, has)
}
