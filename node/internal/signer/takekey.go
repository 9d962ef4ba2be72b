package signer

import (
	"errors"
	"fmt"
	"path/filepath"

	cmtcfg "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/keyfile"
	changeover "example.org/changeover/x/changeover/types"
)

// Nothing but a lease keeps two copies of a local key from contradicting each other, and no lease moves in a stall. So a home
// that finds its local key in another's hands stops, and stays stopped until its operator says that the other is gone.
// See journal/no-standby-with-a-local-key.md.

// ErrKeyInUse is why such a node has stopped, or does not start. A supervisor should not start it again.
var ErrKeyInUse = errors.New("another node has this validator's key")

const keyUseFileName = "signing_key_use.json"

// A keyUse is what a home has noted of another's use of its key. The file is there from the stop until the home has the lease.
type keyUse struct {
	Address string `json:"address"`
	// Take is the operator's word that the other node is stopped for good.
	Take bool `json:"take,omitempty"`
}

// A keyUseFile is beside the sign state.
type keyUseFile struct{ path, address string }

func keyUseFileBeside(signStateFile string, address fmt.Stringer) keyUseFile {
	if signStateFile == "" {
		return keyUseFile{}
	}
	return keyUseFile{filepath.Join(filepath.Dir(signStateFile), keyUseFileName), address.String()}
}

// read finds nothing in a file that is damaged, or of another key. The node then learns from the chain who has the lease.
func (f keyUseFile) read() (inUse, take bool) {
	use, err := checkedjson.ReadFile[keyUse](f.path)
	found := err == nil && use.Address == f.address
	return found && !use.Take, found && use.Take
}

func (f keyUseFile) write(take bool) error {
	encoded, err := checkedjson.Marshal(keyUse{f.address, take})
	if err != nil || f.path == "" {
		return err
	}
	return writeForAll(f.path, encoded)
}

func keyUseFileOf(cfg *cmtcfg.Config) (keyUseFile, error) {
	if cfg.PrivValidatorListenAddr != "" {
		return keyUseFile{}, errors.New("this node has a remote signer, and takes over by itself; see docs/reference/signing-guard.md")
	}
	key, err := keyfile.Read(cfg.PrivValidatorKeyFile())
	if err != nil {
		return keyUseFile{}, err
	}
	return keyUseFileBeside(cfg.PrivValidatorStateFile(), key.PubKey().Address()), nil
}

// KeyInUse says what to do about [ErrKeyInUse].
func KeyInUse(cfg *cmtcfg.Config) error {
	return fmt.Errorf(`%w, or this validator has lost the disk that it last signed from.
To sign from this home, stop any other node with the key for good, run this command, and start again:
    %s
To run this home as a full node, replace %s with one from a home that init has made`,
		ErrKeyInUse, commandLine("take-key", cfg.RootDir), cfg.PrivValidatorKeyFile())
}

// CheckKeyIsFree refuses a home that has stopped with [ErrKeyInUse], so that no loop of restarts makes a standby of it.
func CheckKeyIsFree(cfg *cmtcfg.Config) error {
	if file, err := keyUseFileOf(cfg); err == nil {
		if inUse, _ := file.read(); inUse {
			return KeyInUse(cfg)
		}
	}
	return nil
}

// TakeKey lets a stopped node take its local key's lease from another home, once.
func TakeKey(cfg *cmtcfg.Config) error {
	file, err := keyUseFileOf(cfg)
	if err != nil {
		return err
	}
	data := datadir.InHome(cfg, nil)
	defer data.Close()
	if err := data.Lock(); err != nil {
		return fmt.Errorf("%w: stop it first", err)
	}
	return file.write(true)
}

// recollectKeyUse counts a home that takes a key as having lost its sign state, since the other may have signed anything.
func (g *Guard) recollectKeyUse(cfg Config) {
	j := g.policy
	g.keyUse = keyUseFileBeside(cfg.SignStateFile, j.voice.pub.Address())
	if _, take := g.keyUse.read(); take && !j.lease.remote && j.lease.self != nil {
		j.lease.taking, j.history = true, partialHistory
	}
}

// KeyIsInUse is closed once the node must stop with [ErrKeyInUse]. The guard signs nothing from then on.
func (g *Guard) KeyIsInUse() <-chan struct{} { return g.keyIsInUse }

// reviewKeyUse comes after each tick.
func (g *Guard) reviewKeyUse(v view) {
	switch j := g.policy; {
	case j.lease.taking && j.lease.held():
		j.lease.taking = false
		_ = durable.Remove(g.keyUse.path) // a folder that cannot be written takes no sign state either
	case !j.stopped && j.isDisplaced(v) && j.isAtTip(v):
		j.stopped = true
		_ = g.keyUse.write(false) // or the next start finds the same again
		close(g.keyIsInUse)
	}
}

// isDisplaced reports whether a local key is in another node's hands, as of the node's last block.
// A node whose claim may yet reach a block stays for that: the other would stop too, and leave the key with nobody.
func (j *policy) isDisplaced(v view) bool {
	l := &j.lease
	claimIsOut := l.claimHeight != 0 && l.OpenAt(l.claimHeight) && v.Height <= l.claimHeight+changeover.LeaseClaimBlocks
	return !l.remote && l.isElsewhere() && !claimIsOut
}

// isAtTip is false while the node may be replaying leases that have long since moved, perhaps to this home.
func (j *policy) isAtTip(v view) bool {
	hasLaterSignature := max(j.remembered.Height, j.lastLost.Height) > v.Height
	hasWaited := j.lease.late.ticks >= graceTicks && !j.reach.Unasked
	return v.Following && !hasLaterSignature && j.reach.Proven <= v.Height && (v.Moved || hasWaited)
}
