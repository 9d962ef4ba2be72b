package signer

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// A lock is what a key's last precommit for a block binds it to: at that height it prevotes for that block alone, until
// more than two-thirds prevote for something else in a later round. To break it is no double-sign, and can fork the chain.
//
// Consensus has its own, but only from its log, which may be lost, and which it does not always replay.
type lock struct {
	Precommit proof `json:"precommit"`
	Released  bool  `json:"released"`
	// Lost is a signature that the key was shown, or had only in a copy, when it may have lost a lock.
	// Once it has signed again its sign state is the newest, and nothing else would tell.
	Lost proof `json:"forgot"`
	// Restored is the height at which the key found the chain waiting, when its home lacked history: see [policy.dateLoss].
	Restored int64 `json:"restored,omitempty"`
	// LossReports is what this validator has told others that it has on its disk: see [lossReports].
	LossReports []call  `json:"forgetful,omitempty"`
	History     history `json:"history,omitempty"`
	Tenure      tenure  `json:"tenure,omitzero"`
}

// A lockFile names its own [identity], so that a copy of it is known for one.
type lockFile struct {
	lock
	Born string `json:"born,omitempty"`
	// Of names the key and the chain. The files of 0.2.0 and before do not.
	Of string `json:"of,omitempty"`
}

func (l *lock) block() cmtproto.BlockID { return l.Precommit.vote(nil).BlockID }

// take notes a signature, if it is a later precommit for a block.
func (l *lock) take(p proof) {
	if p.At.Step != stepPrecommit || !p.At.after(l.Precommit.At) {
		return
	}
	if vote := p.vote(nil); vote != nil && len(vote.BlockID.Hash) > 0 {
		l.Precommit, l.Released = p, false
	}
}

func (l *lock) holdsAt(height int64) bool {
	return !l.Released && l.Precommit.At.Step != 0 && l.Precommit.At.Height == height
}

// forbids a prevote for nothing too, since a quorum of those would release the locks of others.
func (l *lock) forbids(vote *cmtproto.Vote) bool {
	return vote.Type == cmtproto.PrevoteType && l.holdsAt(vote.Height) && vote.Round > l.Precommit.At.Round &&
		!bytes.Equal(vote.BlockID.Hash, l.block().Hash)
}

func (l *lock) review(v view) {
	for round, hash := range v.Prevoted {
		if l.holdsAt(v.Turn.Height) && round > l.Precommit.At.Round && !bytes.Equal(hash, l.block().Hash) {
			l.Released = true
		}
	}
}

const lockFileName = "signing_lock.json"

// lockFiles keep a lock beside the sign state and beside its backup, so that it lasts as long as either.
// Those two hold the precommit itself until the key signs again, so a height of one round costs no write.
type lockFiles struct {
	paths   []string
	of      string // see [lockFile.Of]
	saved   *lock  // nil until this life has written them
	found   bool   // the key has one
	copied  bool   // the sign state came with a copy of one
	damaged bool   // one of them is
}

func lockFilesBeside(files ...string) (f lockFiles) {
	for _, file := range files {
		if file != "" {
			f.paths = append(f.paths, filepath.Join(filepath.Dir(file), lockFileName))
		}
	}
	return f
}

// read takes the latest of what verifies.
func (f *lockFiles) read(disk *reader, chainID string, pub crypto.PubKey) (l lock, tenures []tenure) {
	f.of = fmt.Sprintf("%s on %s", pub.Address(), chainID)
	for _, path := range slices.Backward(f.paths) { // the one beside the sign state has the last word on being a copy
		encoded := disk.read(path)
		found, err := checkedjson.Unmarshal[lockFile](encoded)
		f.damaged = f.damaged || encoded != nil && err != nil
		if err != nil || found.Of != "" && found.Of != f.of {
			continue
		}
		if found.Born != "" {
			f.copied = found.Born != identity(path)
		}
		if f.found = true; !f.copied || found.History > l.History {
			l.History = found.History
		}
		found.Tenure.original = found.Born != "" && !f.copied
		tenures = append(tenures, found.Tenure)
		if found.Precommit.verify(chainID, pub) == nil {
			l.take(found.Precommit)
			l.Released = l.Released || found.Released && found.Precommit.At == l.Precommit.At
		}
		lost := found.Lost.verify(chainID, pub) == nil
		if lost || found.Of != "" { // nothing else shows whose height it is, and of which chain
			l.Restored = max(l.Restored, found.Restored)
		}
		if lost && found.Lost.At.after(l.Lost.At) {
			l.Lost = found.Lost
		}
		for _, c := range found.LossReports {
			if from, err := c.Key.decode(); err == nil && c.lostStateAt(c.Height) && c.verify(chainID) == nil {
				c.from = addressOf(from)
				l.LossReports = append(l.LossReports, c)
			}
		}
	}
	return l, tenures
}

// keep must succeed before the key signs at a height.
func (f *lockFiles) keep(l lock, height int64) error {
	if s := f.saved; s != nil && s.Lost.At == l.Lost.At && s.Restored == l.Restored && s.History == l.History && s.Tenure.Shared == l.Tenure.Shared &&
		(l.Precommit.At.Height != height || s.Precommit.At == l.Precommit.At && s.Released == l.Released) {
		return nil
	}
	return f.write(l)
}

// write takes one file to be enough, since the folder of the key may be read-only.
func (f *lockFiles) write(l lock) error {
	encode := func(draft string) []byte {
		encoded, _ := checkedjson.Marshal(lockFile{l, identity(draft), f.of}) // only numbers and bytes
		return encoded
	}
	var failures []error
	for _, path := range f.paths {
		if err := durable.WriteNew(path, encode); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 && len(failures) == len(f.paths) {
		return fmt.Errorf("%w: its lock cannot be saved: %w", errWithheld, errors.Join(failures...))
	}
	f.saved = &l
	return nil
}
