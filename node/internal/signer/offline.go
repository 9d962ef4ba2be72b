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

func warrantFileOf(cfg *cmtcfg.Config) string {
	return filepath.Join(filepath.Dir(cfg.PrivValidatorKeyFile()), "roll_call_warrant.json")
}

// AttestByWarrant is [Guard.Attest] for a command, in the home of a node that has a remote signer. It only reads, so the node can go on signing.
func AttestByWarrant(cfg *cmtcfg.Config, text []byte) (a changeover.Attestation, _ error) {
	key, err := keyfile.Read(cfg.NodeKeyFile())
	if err != nil {
		return a, err
	}
	var w warrant
	encoded, err := os.ReadFile(warrantFileOf(cfg))
	if err != nil || json.Unmarshal(encoded, &w) != nil || w.Round != 0 || !bytes.Equal(w.Key, key.PubKey().Bytes()) {
		return a, errNoWarrant
	}
	a.Grant = w.grant()
	a.Signature, err = key.Sign(text)
	return a, err
}
