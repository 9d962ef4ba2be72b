package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/record"
)

// Daemon is a team's own binary, and how the scenario was fitted to it.
type Daemon struct {
	Path       string   `json:"path"`
	SHA256     string   `json:"sha256"`
	Adapted    []string `json:"adapted"`
	ForkOf     string   `json:"fork_of,omitempty"`
	ForkHeight int64    `json:"fork_height,omitempty"`
}

func daemon(m *record.Manifest) *Daemon {
	if d := m.Daemon; d != nil {
		return &Daemon{Path: d.Path, SHA256: d.SHA256, Adapted: d.Adapted, ForkOf: d.ForkOf, ForkHeight: d.ForkHeight}
	}
	return nil
}

// findingsFile keeps what came of replaying a team's own chain, for an audit that is not given its daemon.
const findingsFile = "replay.json"

func writeFindings(dir string, findings audit.Findings) error {
	text, err := json.Marshal(findings)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, findingsFile), text, 0o600)
}

// readFindings returns nil if there are none, which the audit then says.
func readFindings(dir string) (findings *audit.Findings) {
	if text, err := os.ReadFile(filepath.Join(dir, findingsFile)); err != nil || json.Unmarshal(text, &findings) != nil {
		return nil
	}
	return findings
}

// daemonInWords says what was run in the example chain's place, how the scenario was fitted to it, and what that left unchecked.
func (r *Report) daemonInWords() (facts []Fact) {
	if d := r.Daemon; d != nil {
		from := "a fresh genesis"
		if d.ForkOf != "" {
			from = fmt.Sprintf("a copy of %s at height %d", d.ForkOf, d.ForkHeight)
		}
		facts = append(facts, Fact{"Daemon", fmt.Sprintf("%s (SHA-256 %.12s), from %s", filepath.Base(d.Path), d.SHA256, from)})
		for _, adapted := range d.Adapted {
			facts = append(facts, Fact{"Adapted", adapted})
		}
	}
	for _, unchecked := range r.Audit.Unchecked {
		facts = append(facts, Fact{"Unchecked", unchecked})
	}
	return facts
}
