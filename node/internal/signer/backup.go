package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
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

	commit       []byte                                   // the one below the last signature: see [signStateBackup.keepCommit]
	commitHeight int64                                    // of the last that was kept in this life
	loadCommit   func(height int64) *types.ExtendedCommit // nil until the guard is attached

	// copied says that the file is not the one that was written, or has been changed since, as after a restore of the whole home. It may then be as old as the rest.
	copied bool
}

// Nothing rests on an extension: consensus refuses one that is damaged or old.
type extension struct{ Data, Signature []byte }

const (
	// backupBytes is the room for the signatures, the file's [identity] and the time of writing. The commit
	// and the extension follow, each as a value of its own, so that a torn write spoils no more than it must.
	backupBytes = 2048
	// writeTime is how much later than the time in it the file may have been changed. No restore is so quick.
	writeTime = time.Second
)

// readBackup takes only what verifies.
func readBackup(path, chainID string, pub crypto.PubKey) signStateBackup {
	k := signStateBackup{path: path}
	var found []proof
	encoded, _ := os.ReadFile(filepath.Clean(path))
	values := json.NewDecoder(bytes.NewReader(encoded))
	if values.Decode(&found) != nil {
		return k
	}
	var born string
	var written time.Time
	if values.Decode(&born) == nil && values.Decode(&written) == nil {
		k.copied = born != identity(path) || changed(path).Sub(written) > writeTime
		_, _ = values.Decode(&k.commit), values.Decode(&k.extension)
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
	k.last[p.At.Step-1] = p
	err := k.write()
	if err == nil {
		return nil
	}
	_ = durable.Remove(k.path)
	if _, gone := os.Lstat(k.path); !errors.Is(gone, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errStaleBackup, err)
	}
	return err
}

// write overwrites the file in place, and syncs it: the policy takes the lack of a precommit here to mean the lack
// of a lock, and a loss of power that kept the time of a change and not its bytes would look like a restore.
func (k *signStateBackup) write() error {
	file, err := durable.Overwrite(k.path)
	if err != nil {
		return err
	}
	defer file.Close()
	const tries = 3 // since the process may be held up, or the file system may go by another clock
	written := time.Now()
	for range tries {
		if _, err := file.WriteAt(k.encode(written), 0); err != nil {
			return err
		}
		at := changed(k.path)
		if at.Sub(written) <= writeTime {
			break
		}
		if written = time.Now(); at.After(written) {
			written = at
		}
	}
	return nil
}

func (k *signStateBackup) encode(written time.Time) []byte {
	var encoded bytes.Buffer
	values := json.NewEncoder(&encoded) // only numbers, bytes and a time
	_, _, _ = values.Encode(k.last), values.Encode(identity(k.path)), values.Encode(written)
	encoded.Write(bytes.Repeat([]byte{' '}, max(0, backupBytes-encoded.Len())))
	_, _ = values.Encode(k.commit), values.Encode(k.extension)
	return encoded.Bytes()
}
