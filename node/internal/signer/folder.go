package signer

import (
	"path/filepath"

	cmtcfg "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/durable"
)

const backupFileName, warrantFileName = "last_signatures.json", "roll_call_warrant.json"

// foldersOf returns where the guard keeps its files, and where an earlier life may have. They belong beside the
// key, so that they outlast the data. If that folder is read-only they go beside the sign state.
func foldersOf(cfg *cmtcfg.Config) (kept, former string) {
	config, data := filepath.Dir(cfg.PrivValidatorKeyFile()), filepath.Dir(cfg.PrivValidatorStateFile())
	if !durable.Writable(config) {
		return data, config
	}
	return config, data
}

func backupFileOf(cfg *cmtcfg.Config) string {
	kept, _ := foldersOf(cfg)
	return filepath.Join(kept, backupFileName)
}

// recollectFormer takes what is signed in a folder that is no longer kept up. Its files cannot vouch that the key has signed nothing since.
func (g *Guard) recollectFormer(disk *reader, folder string) {
	if folder == "" {
		return
	}
	own := &g.policy.voice
	if w := readWarrant(filepath.Join(folder, warrantFileName), own); w.at().after(own.warrant.at()) {
		own.warrant = w
	}
	for _, p := range readBackup(disk, filepath.Join(folder, backupFileName), g.chainID, own.pub).last {
		g.policy.witness.seenSignatures.note(own.pub.Address(), p)
		g.lock.take(p)
	}
}
