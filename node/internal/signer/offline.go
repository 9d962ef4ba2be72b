package signer

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"

	cmtcfg "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/keyfile"
	changeover "example.org/changeover/x/changeover/types"
)

// AttestByWarrant is [Guard.Attest] for a command, in the home of a node that has a remote signer. It only reads, so the node can go on signing.
func AttestByWarrant(cfg *cmtcfg.Config, text []byte) (a changeover.Attestation, _ error) {
	key, err := keyfile.Read(cfg.NodeKeyFile())
	if err != nil {
		return a, err
	}
	var latest *warrant
	kept, former := foldersOf(cfg)
	for _, folder := range []string{kept, former} {
		w := new(warrant)
		encoded, err := os.ReadFile(filepath.Join(folder, warrantFileName))
		if err == nil && json.Unmarshal(encoded, w) == nil && bytes.Equal(w.Key, key.PubKey().Bytes()) && w.at().after(latest.at()) {
			latest = w
		}
	}
	if latest == nil || latest.Round != 0 {
		return a, errNoWarrant
	}
	a.Grant = latest.grant()
	a.Signature, err = key.Sign(text)
	return a, err
}
