package signer

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.org/changeover/internal/durable"
)

// A Machine is what outlasts the process, and does not come back with a disk's snapshot.
type Machine struct {
	// Memory is a folder that is on no disk, or empty for none.
	Memory string
	// Clock, if set, returns the time, and for how long the machine has run.
	Clock func() (now time.Time, up time.Duration)
}

// A memo is what a machine's memory says of a home's key. While it lasts, it tells whether the disk has all that the key has signed here.
type memo struct {
	Signed Position `json:"signed"`
	// Booted is the time less the machine's uptime. It moves if the memory too comes back from a snapshot.
	Booted time.Time `json:"booted"`
}

type memoFile struct {
	Machine
	path string // empty for none
}

// memoOf goes by a name that the home keeps with its data, so that each snapshot has it, and a home that is reset does not.
func (m Machine) memoOf(name, keyAndChain string) memoFile {
	if m.Memory == "" {
		return memoFile{Machine: m}
	}
	return memoFile{m, filepath.Join(m.Memory, fmt.Sprintf("changeover-signing-%.8x-%.4x", sha256.Sum256([]byte(name)), sha256.Sum256([]byte(keyAndChain))))}
}

func (m Machine) booted() time.Time {
	now, up := m.Clock()
	return now.Add(-up)
}

// read takes no other user's file, since anyone may write in that folder.
func (f memoFile) read() (m memo, found bool) {
	file, err := os.Lstat(f.path)
	if err != nil || !file.Mode().IsRegular() || int(file.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return memo{}, false
	}
	encoded, _ := os.ReadFile(f.path)
	found = json.Unmarshal(encoded, &m) == nil
	return m, found
}

// write leaves no memo rather than an old one.
func (f memoFile) write(signed Position) {
	if f.path == "" {
		return
	}
	encoded, err := json.Marshal(memo{signed, f.booted()})
	if err != nil || durable.WriteNew(f.path, func(string) []byte { return encoded }) != nil {
		_ = os.Remove(f.path)
	}
}

// renew never takes back a signature.
func (f memoFile) renew(signed Position) {
	m, _ := f.read()
	f.write(slices.MaxFunc([]Position{m.Signed, signed}, Position.compare))
}

// judge compares the last signature that a home has. Neither result is true if the machine cannot tell, as after a reboot, or if a node with no guard has signed since.
func (f memoFile) judge(last Position) (whole, restored bool) {
	m, found := f.read()
	restored = found && m.Signed.after(last)
	return found && !restored && last.Height <= m.Signed.Height+1 && f.booted().Sub(m.Booted).Abs() <= longestAbsence, restored
}
