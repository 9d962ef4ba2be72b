package ready

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/internal/module/keyfile"
)

// KeyFiles is what a node loaded from its key file and its sign state. CometBFT reads each once, so what they hold later shows nothing of it.
type KeyFiles struct {
	keyPath, statePath string
	key                crypto.PrivKey // nil if it could not be read
	// shared is set in the node's own process, which has the node's user and its view of the disk.
	shared bool

	mu     sync.Mutex
	loaded int64 // the sign state's height, or unloaded
}

// unloaded stands for the height while the node is down.
const unloaded = -1

// ReadKeyFiles is for the node's own process, just before CometBFT reads them. key is nil unless the caller has it already.
func ReadKeyFiles(config *cmtconfig.Config, key crypto.PrivKey) *KeyFiles {
	f := readKeyFiles(config)
	if f.shared = true; key != nil {
		f.key = key
	}
	return f
}

func readKeyFiles(config *cmtconfig.Config) *KeyFiles {
	f := &KeyFiles{keyPath: config.PrivValidatorKeyFile(), statePath: config.PrivValidatorStateFile(), loaded: unloaded}
	f.key, _ = readKey(f.keyPath) // the node may have yet to make it
	f.noteNode(true)
	return f
}

// readKey opens no pipe: that would wait for a writer, or take the key from the node.
func readKey(path string) (crypto.PrivKey, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is no regular file, so only the node's own process can have its key", path)
	}
	return keyfile.Read(path)
}

// keyOf returns the key that the node signs with.
func (f *KeyFiles) keyOf(address crypto.Address) (key crypto.PrivKey, err error) {
	if key = f.key; key == nil || !bytes.Equal(key.PubKey().Address(), address) {
		key, err = readKey(f.keyPath)
	}
	if err == nil && !bytes.Equal(key.PubKey().Address(), address) {
		err = fmt.Errorf("the node signs as %s, which is not the key in %s: restart the node if that file is new", address, f.keyPath)
	}
	return key, err
}

// noteNode is told whether the node runs. One that comes back has loaded the sign state afresh.
func (f *KeyFiles) noteNode(runs bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !runs && !f.shared:
		f.loaded = unloaded
	case f.loaded == unloaded:
		f.loaded, _ = f.signedHeight() // check says what is wrong
	}
}

func (f *KeyFiles) signedHeight() (int64, error) {
	var signed struct {
		Height int64 `json:"height,string"`
	}
	text, err := os.ReadFile(f.statePath)
	if err == nil {
		err = json.Unmarshal(text, &signed)
	}
	if err != nil {
		return 0, fmt.Errorf("reading the sign state: %w", err)
	}
	return signed.Height, nil
}

// check says why the key would not sign. A sign state from a later height, as a testnet's is, has it sign nothing until then.
func (f *KeyFiles) check(nodeHeight func() (int64, error)) error {
	signed, err := f.signedHeight()
	if err != nil {
		return err
	}
	height, err := nodeHeight() // after the file, which a node that votes is writing
	f.mu.Lock()
	loaded := f.loaded
	f.mu.Unlock()
	switch {
	case err != nil:
		return err
	case signed > height+1:
		return fmt.Errorf("%s is at height %d, which the node has not reached, so the key would not sign: if that is another chain's, stop the node before you reset it", f.statePath, signed)
	case loaded > height+1:
		return fmt.Errorf("%s was at height %d when the node read it, so the key would not sign: restart the node", f.statePath, loaded)
	}
	if err := f.checkReplaceable(); err != nil {
		return fmt.Errorf("the node could not save its sign state, and would fail at its first vote: %w", err)
	}
	return nil
}

// checkReplaceable tries what CometBFT does to save, which is to write a file beside the sign state and rename it over that.
// It never renames, since the node may be saving too. A link fails as a rename would, if the sign state is a mount of its own.
func (f *KeyFiles) checkReplaceable() error {
	trial := filepath.Join(filepath.Dir(f.statePath), ".changeover-trial")
	_ = os.Remove(trial) // a crash may have left one
	err := os.Link(f.statePath, trial)
	if _ = os.Remove(trial); errors.Is(err, syscall.EXDEV) {
		return fmt.Errorf("%s is mounted as a single file: mount its folder, and restart the node", f.statePath)
	}
	if !f.shared { // another user, or another container, may have less right to write than the node
		return nil
	}
	file, err := os.OpenFile(trial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Close(), os.Remove(trial))
}
