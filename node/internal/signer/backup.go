package signer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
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
	remote       bool                                     // the signer would remember a signature that this machine had lost

	// drafted is the content of a draft that is on the disk, and draftOf the signature that it adds.
	drafted, draftOf []byte

	// copied says that the file is not the one that was written, as after a restore of the whole home. It may then be as old as the rest.
	copied bool
	// damaged says that part of the file is. The rest shows what the key has signed, and not that it has signed nothing else.
	damaged bool
}

// Nothing rests on an extension: consensus refuses one that is damaged or old.
type extension struct{ Data, Signature []byte }

// A stamp is what the file system says of a file, and no copy can keep.
type stamp struct {
	born    string // its [identity]
	changed time.Time
}

func stampOf(path string) stamp { return stamp{identity(path), changed(path)} }

// fits reports whether a file is the one that had this stamp just before it was written. The time of
// change counts only for want of a time of birth, since a change of owner or mode moves it too.
func (s stamp) fits(file stamp) bool {
	const writeTime = 5 * time.Second // no restore is so quick
	return s.born == file.born && (s.born != "" || file.changed.Sub(s.changed) <= writeTime)
}

// readBackup takes only what verifies.
func readBackup(disk *reader, path, chainID string, pub crypto.PubKey) signStateBackup {
	k := signStateBackup{path: path}
	var found []proof
	values := json.NewDecoder(bytes.NewReader(disk.read(path)))
	if values.Decode(&found) != nil {
		return k
	}
	var named stamp
	err := cmp.Or(values.Decode(&named.born), values.Decode(&named.changed))
	if k.damaged = err != nil && !errors.Is(err, io.EOF); err == nil {
		k.copied = !named.fits(stampOf(path))
		_, _ = values.Decode(&k.commit), values.Decode(&k.extension)
	}
	for _, p := range found {
		if p.verify(chainID, pub) == nil {
			k.last[p.At.Step-1] = p
		} else if p.SignBytes != nil || p.Signature != nil {
			k.damaged = true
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
	if !bytes.Equal(k.draftOf, p.Signature) {
		k.drafted = nil
	}
	err := k.publish()
	if err == nil {
		return nil
	}
	_ = durable.Remove(k.path)
	if _, gone := os.Lstat(k.path); !errors.Is(gone, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errStaleBackup, err)
	}
	return err
}

// draftWith does half of the work of keeping a signature, while the sign state is saved. Nothing reads a draft, so the backup is still never ahead of that.
func (k *signStateBackup) draftWith(p proof, e extension) {
	if k.path == "" || p.At.Step == 0 {
		return
	}
	next := *k
	if next.last[p.At.Step-1] = p; p.At.Step == stepPrecommit {
		next.extension = e
	}
	k.drafted, _ = next.draft() // or else it is tried again
	k.draftOf = p.Signature
}

// draft makes a new file each time, which names its own [stamp]. So older content is known for a copy even if it is written over
// this file, and no write can be torn. It is synced, since the policy takes the lack of a precommit here to mean the lack of a lock.
func (k *signStateBackup) draft() ([]byte, error) {
	var encoded bytes.Buffer
	err := durable.Draft(k.path, func(draft string) []byte {
		own := stampOf(draft)
		for _, value := range []any{k.last, own.born, own.changed, k.commit, k.extension} {
			_ = json.NewEncoder(&encoded).Encode(value) // only numbers, bytes and a time
		}
		return encoded.Bytes()
	})
	if err != nil {
		return nil, err
	}
	return encoded.Bytes(), nil
}

func (k *signStateBackup) write() error {
	k.drafted = nil
	return k.publish()
}

// publish makes a draft first, unless there is one.
func (k *signStateBackup) publish() (err error) {
	encoded := k.drafted
	if k.drafted, k.draftOf = nil, nil; encoded == nil {
		if encoded, err = k.draft(); err != nil {
			return err
		}
	}
	former, _ := os.OpenFile(k.path, os.O_WRONLY|os.O_SYNC, 0)
	defer former.Close()
	if err = durable.Publish(k.path); err == nil && hasName(former) {
		_, _ = former.Write(encoded) // or a hard link to it would pass for the true one, if it were put back
	}
	return err
}

func hasName(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 0
}
