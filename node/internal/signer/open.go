package signer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/keyfile"
)

// Open opens the signer that a node's configuration names, local or remote,
// and returns what a guard needs to protect it. A sign state that is missing or
// damaged counts as lost: the node starts, and the guard finds out the rest.
//
// CometBFT would put its own client of a remote signer in place of the guard,
// so the configuration that CometBFT is given must name none.
func Open(cfg *cmtcfg.Config, chainID string, logger log.Logger) (Config, error) {
	open, statePath := openLocal, cfg.PrivValidatorStateFile()
	if cfg.PrivValidatorListenAddr != "" {
		open = openRemote
	}
	signer, last, err := open(cfg, chainID, logger)
	if err != nil {
		return Config{}, fmt.Errorf("open the signer and %s: %w", statePath, err)
	}
	nodeKey, err := keyfile.NodeKey(cfg.NodeKeyFile())
	if err != nil {
		return Config{}, err
	}
	callKey := nodeKey.PrivKey
	var pub crypto.PubKey
	var voted func(int64, int32) (bool, error)
	var signed func(proof) bool
	var confirms func() bool
	switch s := signer.(type) {
	case *local:
		pub, callKey = s.key.PubKey(), s.key
	case verified:
		pub, voted, signed = s.pub, votedSince(s.once, chainID), hasSigned(s.once, chainID)
		c := &confirming{PrivValidator: s, once: s.once, chainID: chainID, address: pub.Address(), last: last}
		signer, confirms = c, c.confirms
	}
	disk := new(reader)
	logged := sync.OnceValues(func() (proof, proof) { return lastLogged(disk, cfg.Consensus.WalFile(), chainID, pub) })
	unlogged := func() bool { signed, _ := logged(); return signed.At == Position{} }
	recorder := &recorded{PrivValidator: signer, path: statePath}
	kept, former := foldersOf(cfg)
	return Config{
		ChainID: chainID, Signer: &synced{PrivValidator: recorder, config: cfg}, recorder: recorder, LastSigned: last.At, SignStateFile: statePath, CallKey: callKey,
		Adopting: adopting(cfg) && !unlogged(), Unlogged: unlogged, VotedSince: voted, HasSigned: signed, Confirms: confirms,
		Launched: launched, Machine: thisMachine(), disk: disk, loggedLock: func() proof { _, locked := logged(); return locked },
		Home: homeOf(cfg.NodeKeyFile(), nodeKey.PrivKey), P2P: homeNamed(nodeKey.PrivKey, "anywhere"),
		Neighbours: dial.IDs(cfg.P2P.PersistentPeers), HasSeeds: cfg.P2P.Seeds != "",
		BackupFile: filepath.Join(kept, backupFileName), WarrantFile: filepath.Join(kept, warrantFileName), FormerFolder: former,
	}, nil
}

// adopting is [Config.Adopting]. A sign state says nothing of a guard: CometBFT leaves the file when a key moves to a remote signer.
func adopting(cfg *cmtcfg.Config) bool {
	backupFile := backupFileOf(cfg)
	guarded := exists(backupFile) || slices.ContainsFunc(lockFilesBeside(cfg.PrivValidatorStateFile(), backupFile).paths, exists)
	return cfg.PrivValidatorListenAddr != "" && !guarded && exists(cfg.Consensus.WalFile())
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func openLocal(cfg *cmtcfg.Config, chainID string, logger log.Logger) (types.PrivValidator, proof, error) {
	keyFile, stateFile := cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile()
	if keyfile.IsMissing(keyFile) {
		privval.GenFilePV(keyFile, stateFile).Key.Save() // as CometBFT does
	}
	key, err := keyfile.Read(keyFile)
	if err != nil {
		return nil, proof{}, err
	}
	last, err := recoverSignState(stateFile, chainID, privval.NewFilePV(key, keyFile, stateFile), logger)
	return &local{key, last}, last, err
}

func openRemote(cfg *cmtcfg.Config, chainID string, logger log.Logger) (types.PrivValidator, proof, error) {
	const retries, pause = 50, 100 * time.Millisecond // as in CometBFT
	endpoint, err := privval.NewSignerListener(cfg.PrivValidatorListenAddr, logger)
	if err != nil {
		return nil, proof{}, err
	}
	client, err := privval.NewSignerClient(endpoint, chainID)
	if err != nil {
		return nil, proof{}, err
	}
	signer := verified{PrivValidator: privval.NewRetrySignerClient(client, retries, pause), once: client}
	if signer.pub, err = signer.GetPubKey(); err != nil {
		return nil, proof{}, err
	}
	last, err := recoverSignState(cfg.PrivValidatorStateFile(), chainID, signer, logger)
	// An unmodified node writes no sign state for a remote signer, but logs each signature before it sends that.
	var disk reader
	logged, _ := lastLogged(&disk, cfg.Consensus.WalFile(), chainID, signer.pub)
	if err = cmp.Or(err, disk.err); err == nil && logged.At.after(last.At) {
		last, err = logged, writeSignState(cfg.PrivValidatorStateFile(), logged)
	}
	return signer, last, err
}

// recoverSignState leaves a sound file at path, if need be an empty one.
func recoverSignState(path, chainID string, signer types.PrivValidator, logger log.Logger) (proof, error) {
	pub, err := signer.GetPubKey()
	if err != nil {
		return proof{}, err
	}
	last, err := readSignState(path, chainID, pub)
	switch {
	case errors.Is(err, errDamaged):
		logger.Error("the sign state is damaged, and counts as lost", "path", path, "err", err)
		if err := os.Rename(path, path+".damaged"); err != nil {
			return proof{}, err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return last, err
	}
	return proof{}, writeSignState(path, proof{})
}
