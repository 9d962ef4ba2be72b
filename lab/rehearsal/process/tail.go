package process

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// Tail gives the part of a process's log that best explains its state: the
// start of its panic if it had one, and otherwise the last lines.
func (s *Supervisor) Tail(name string) string {
	path := s.LogPath(name)
	text, err := readEnd(path, 256<<10)
	if err != nil {
		return fmt.Sprintf("(%v)", err)
	}
	return fmt.Sprintf("from %s:\n%s", path, excerpt(text))
}

// End gives the last bytes of a process's log, or nothing if it has none.
func (s *Supervisor) End(name string, size int64) string {
	text, _ := readEnd(s.LogPath(name), size)
	return text
}

func excerpt(log string) string {
	const count, width = 12, 400
	lines := strings.Split(strings.TrimSpace(log), "\n")
	first := max(0, len(lines)-count)
	for i, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "Error: ") {
			first = min(first, i)
			break
		}
	}
	var out []string
	for _, line := range lines[first:min(len(lines), first+count)] {
		out = append(out, "  | "+line[:min(len(line), width)])
	}
	return strings.Join(out, "\n")
}

func readEnd(path string, size int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-size), size))
	return string(text), err
}
