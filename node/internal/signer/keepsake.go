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

// A keepsake is a copy of the key's last signature at each step, kept away from
// the data. Where it outlives a wipe or a restore it is a witness that can
// always be reached. It may itself be lost or old, so peers are asked all the
// same. One that can't be written is removed, and signing goes on without it.
type keepsake struct {
	path string // empty for none
	last [stepPrecommit]proof
}

// keepsakeBytes is the size of the file, which is overwritten in place, in one write.
const keepsakeBytes = 2048

// readKeepsake takes only what verifies.
func readKeepsake(path, chainID string, pub crypto.PubKey) keepsake {
	k := keepsake{path: path}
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

// errStaleKeepsake means that the file stays, and lacks a signature that it should have.
var errStaleKeepsake = errors.New("the copy of the last signatures can be neither written nor removed")

func (k *keepsake) keep(p proof) error {
	if k.path == "" || p.At.Step == 0 {
		return nil
	}
	err := k.write(p)
	if err == nil {
		return nil
	}
	_ = os.Remove(k.path)
	if _, gone := os.Lstat(k.path); !errors.Is(gone, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errStaleKeepsake, err)
	}
	return err
}

func (k *keepsake) write(p proof) error {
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
	_, err = file.Write(append(encoded, bytes.Repeat([]byte{' '}, max(0, keepsakeBytes-len(encoded)))...))
	if err != nil || p.At.Step != stepPrecommit {
		return err
	}
	return file.Sync() // the judge takes the lack of a precommit here to mean the lack of a lock
}
