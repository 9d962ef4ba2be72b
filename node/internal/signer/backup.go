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
	// extension is the last precommit's, without which it could not be cast again on a chain that has them.
	extension extension
	// copied says that the file is not the one that was written, as after a restore of the whole home. It may then be as old as the rest.
	copied bool
}

// An extension follows the signatures in the file. Nothing rests on it: consensus refuses one that is damaged or old.
type extension struct{ Data, Signature []byte }

// backupBytes is the room for the signatures and the file's [identity]. The file is overwritten in place, in one write.
const backupBytes = 2048

// readBackup takes only what verifies.
func readBackup(path, chainID string, pub crypto.PubKey) signStateBackup {
	k := signStateBackup{path: path}
	var found []proof
	encoded, _ := os.ReadFile(filepath.Clean(path))
	values := json.NewDecoder(bytes.NewReader(encoded))
	if values.Decode(&found) != nil {
		return k
	}
	var written string
	if rest := bytes.TrimSpace(encoded[values.InputOffset():]); bytes.HasPrefix(rest, []byte{'"'}) && values.Decode(&written) == nil {
		k.copied = written != identity(path)
	}
	_ = values.Decode(&k.extension)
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
	file, err := os.OpenFile(k.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	encoded, _ := json.Marshal(k.last) // only numbers and bytes
	encoded = fmt.Appendf(encoded, "%q", identity(k.path))
	encoded = append(encoded, bytes.Repeat([]byte{' '}, max(0, backupBytes-len(encoded)))...)
	if p.At.Step == stepPrecommit {
		extension, _ := json.Marshal(k.extension)
		encoded = append(encoded, extension...)
	}
	_, err = file.Write(encoded)
	if err != nil || p.At.Step != stepPrecommit {
		return err
	}
	return file.Sync() // the policy takes the lack of a precommit here to mean the lack of a lock
}
