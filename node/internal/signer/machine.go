package signer

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
)

// A Machine is what outlasts the process, and does not come back with a disk's snapshot.
type Machine struct {
	// Memory is a folder that is on no disk, or empty for none.
	Memory string
	// Clock, if set, returns the time, and for how long the machine has run.
	Clock func() (now time.Time, up time.Duration)
}

// A memo has the last signature that a machine has seen a home make. It shows that a disk is old, and never that one is up to date:
// the key may have gone on under an unmodified node, on another machine, or in a home that had lost the memo's name.
type memo struct {
	Signed Position  `json:"signed"`
	Votes  memoVotes `json:"votes,omitzero"`
	// Halt is the home's last [presence.Halt]. Booted is the time less the machine's uptime, which moves if the memory too comes back from a snapshot.
	Halt   int64     `json:"halt,omitempty"`
	Booted time.Time `json:"booted,omitzero"`
}

// memoVotes are the key's votes at its last height, and the one before those, encoded, with spaces between.
// They may have reached nobody, and cannot be signed again.
type memoVotes string

// mostMemoVotes bounds the memo in a height of many rounds. A node whose votes a quorum lacks gets only a round ahead of it.
const mostMemoVotes = 16

func (m memoVotes) with(vote *cmtproto.Vote) memoVotes {
	texts := strings.Fields(string(m))
	if last := len(texts) - 1; last > 0 && decodeMemoVote(texts[last]).GetHeight() != vote.Height {
		texts = texts[last:]
	}
	encoded, _ := vote.Marshal() // it has just been signed
	texts = append(texts, base64.StdEncoding.EncodeToString(encoded))
	return memoVotes(strings.Join(texts[max(0, len(texts)-mostMemoVotes):], " "))
}

// decodeMemoVote returns nil for what is no vote.
func decodeMemoVote(text string) *cmtproto.Vote {
	vote := new(cmtproto.Vote)
	if encoded, err := base64.StdEncoding.DecodeString(text); err != nil || vote.Unmarshal(encoded) != nil || !isWellFormed(vote) {
		return nil
	}
	return vote
}

func (m memoVotes) verified(chainID string, pub crypto.PubKey) (votes []*cmtproto.Vote) {
	for text := range strings.FieldsSeq(string(m)) {
		if vote := decodeMemoVote(text); vote != nil && voteProof(chainID, vote).verify(chainID, pub) == nil {
			votes = append(votes, vote)
		}
	}
	return votes
}

// isWellFormed comes before a vote is encoded for signing, which panics at a malformed block id.
func isWellFormed(vote *cmtproto.Vote) bool {
	_, err := types.BlockIDFromProto(&vote.BlockID)
	return err == nil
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
func (f memoFile) read() (m memo) {
	file, err := os.Lstat(f.path)
	if err != nil || !file.Mode().IsRegular() || int(file.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return memo{}
	}
	if encoded, _ := os.ReadFile(f.path); json.Unmarshal(encoded, &m) != nil {
		return memo{}
	}
	return m
}

// write may fail, and the guard then knows no less than after a reboot.
func (f memoFile) write(m memo) {
	if encoded, err := json.Marshal(m); err == nil {
		_ = durable.WriteNew(f.path, func(string) []byte { return encoded })
	}
}

// noteSigned never takes back a signature.
func (f memoFile) noteSigned(at Position) {
	if m := f.read(); f.path != "" && at.after(m.Signed) {
		m.Signed = at
		f.write(m)
	}
}

func (f memoFile) noteVote(vote *cmtproto.Vote) {
	if m, at := f.read(), votePosition(vote); f.path != "" && at.after(m.Signed) {
		m.Signed, m.Votes = at, m.Votes.with(vote)
		f.write(m)
	}
}

func (f memoFile) noteHalt(height int64) {
	if m := f.read(); f.path != "" {
		m.Halt, m.Booted = height, f.booted()
		f.write(m)
	}
}

// ranSince reports whether the machine saw the node halt at a height, and has kept running.
func (f memoFile) ranSince(halt int64) bool {
	m := f.read()
	return halt != 0 && m.Halt == halt && f.booted().Sub(m.Booted).Abs() <= longestAbsence
}
