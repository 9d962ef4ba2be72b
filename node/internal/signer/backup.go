package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/crypto"
)

// A signStateBackup is a copy of the key's last signature at each step, kept away from
// the data. Where it outlives a wipe or a restore it is a witness that can
// always be reached. It may itself be lost or old, so peers are asked all the
// same. One that can't be written is removed, and signing goes on without it.
type signStateBackup struct {
	path string // empty for none
	last [stepPrecommit]proof
}

// backupBytes is the size of the file, which is overwritten in place, in one write.
const backupBytes = 2048

// readBackup takes only what verifies.
func readBackup(path, chainID string, pub crypto.PubKey) signStateBackup {
	k := signStateBackup{path: path}
	var found []proof
	if encoded, err := os.ReadFile(filepath.Clean(path)); err != nil || json.Unmarshal(encoded, &found) != nil {
		return k
	}
	for _, p := range found {
		if p.verify(chainID, pub) == nil {
			k.last[p.At.Step-1] = p
		}
	}
	return k
}

// errStaleBackup means that the file stays, and lacks a signature that it should have.
var errStaleBackup = errors.New("the copy of the last signatures can be neither written nor removed")

func (k *signStateBackup) keep(p proof) error {
	if k.path == "" || p.At.Step == 0 {
		return nil
	}
	err := k.write(p)
	if err == nil {
		return nil
	}
	_ = os.Remove(k.path)
	if _, gone := os.Lstat(k.path); !errors.Is(gone, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errStaleBackup, err)
	}
	return err
}

func (k *signStateBackup) write(p proof) error {
	k.last[p.At.Step-1] = p
	encoded, err := json.Marshal(k.last)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(k.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(append(encoded, bytes.Repeat([]byte{' '}, max(0, backupBytes-len(encoded)))...))
	if err != nil || p.At.Step != stepPrecommit {
		return err
	}
	return file.Sync() // the policy takes the lack of a precommit here to mean the lack of a lock
}
