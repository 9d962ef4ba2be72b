// Package behaviour carries the faults that a process must act out itself, such
// as lying or dropping packets. The fault engine writes one small file for each
// process on its own machine, and the process re-reads it. A file, unlike a
// signal or a socket, also reaches a process that starts or restarts later.
package behaviour

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Behaviour says how a process misbehaves. The zero value is honest.
type Behaviour struct {
	Reorder    bool          `json:"reorder,omitempty"`
	Duplicate  bool          `json:"duplicate,omitempty"`
	Drop       bool          `json:"drop,omitempty"`
	Lie        bool          `json:"lie,omitempty"`
	Equivocate bool          `json:"equivocate,omitempty"`
	Skew       time.Duration `json:"skew,omitempty"`
	Attack     Band          `json:"attack,omitzero"`
}

// A Band is the strangers who attack together, and one's place among them, from 0. They share the work out by it.
type Band struct {
	Size int `json:"size"`
	Rank int `json:"rank"`
}

// Write replaces the file at path in one step, so that no reader sees half of it.
// A file has one writer.
func Write(path string, b Behaviour) error {
	data, err := json.Marshal(b)
	if err != nil {
		return fmt.Errorf("encode behaviour: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	draft := path + ".draft"
	if err := os.WriteFile(draft, data, 0o600); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// staleAfter is well under the shortest block time, so a fault tied to a height is not late.
const staleAfter = 10 * time.Millisecond

// File follows a behaviour file. It is safe for concurrent use.
type File struct {
	path string

	mu      sync.Mutex
	current Behaviour
	readAt  time.Time
}

// Watch follows the file at path, which need not exist yet. An empty path is always honest.
func Watch(path string) *File {
	return &File{path: path}
}

// Current returns the behaviour now asked for: honest, unless the file can be read and says otherwise.
// It is cheap enough to call for every message.
func (f *File) Current() Behaviour {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) >= staleAfter {
		f.current, f.readAt = read(f.path), time.Now()
	}
	return f.current
}

func read(path string) Behaviour {
	var b Behaviour
	data, err := os.ReadFile(filepath.Clean(path))
	if err != nil || json.Unmarshal(data, &b) != nil {
		return Behaviour{}
	}
	return b
}

// StockVariable is for the environment of larkspurd-wasm, and has it run on stock CometBFT as larkspurd-stock does.
const StockVariable = "STOCK_COMETBFT"
