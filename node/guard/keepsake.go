package guard

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/crypto"
)

// A keepsake is a copy of the key's last signature at each step, kept away from
// the data. Where it outlives a wipe or a restore it is a witness that can
// always be reached. It may itself be lost or old, so peers are asked all the
// same, and a failure to write it is no reason not to sign.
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

func (k *keepsake) keep(p proof) error {
	if k.path == "" || p.At.Step == 0 {
		return nil
	}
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
