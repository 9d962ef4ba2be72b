package process

import (
	"bytes"
	"io"
	"os"
)

const (
	// refusalWords are CometBFT's. It has others for the application's refusal, which may be an honest abstention.
	refusalWords = "consensus deems this block invalid"
	refusalsKept = 3
)

// Refusals returns the first few lines of a node's log that call a proposal invalid.
func (s *Supervisor) Refusals(name string) []string {
	log, err := os.Open(s.LogPath(name))
	if err != nil {
		return nil // it never started
	}
	defer log.Close()
	return findRefusals(log)
}

func findRefusals(log io.Reader) (first []string) {
	for line := range linesOf(log) {
		if bytes.Contains(line, []byte(refusalWords)) {
			if first = append(first, string(bytes.TrimSpace(line))); len(first) == refusalsKept {
				break
			}
		}
	}
	return first
}
