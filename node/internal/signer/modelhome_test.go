package signer

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	changeover "example.org/changeover/x/changeover/types"
)

const modelSignState, modelBackup, modelWarrant = "data/state.json", "config/backup.json", "config/warrant.json"

// A modelHome is a node's disk: the guard's files in a folder, and the rest in memory.
type modelHome struct {
	dir  string
	p2p  ed25519.PrivKey
	born string // of that key's file

	chain  []*modelBlock // from a block 0
	log    modelLog
	logged bool // it has voted here
}

// An image is a home as it was at one moment.
type image struct {
	modelHome
	files map[string][]byte
}

// newMachine keeps only the node's keys.
func (n *modelNode) newMachine() {
	n.machines++
	n.reboot()
	n.home = modelHome{dir: n.t.TempDir(), p2p: n.home.p2p, born: fmt.Sprint(n.machines)}
	require.NoError(n.t, os.Mkdir(filepath.Join(n.home.dir, "config"), 0o700))
	n.wipeData()
}

func (n *modelNode) wipeData() {
	data := filepath.Join(n.home.dir, "data")
	require.NoError(n.t, os.RemoveAll(data))
	require.NoError(n.t, os.Mkdir(data, 0o700))
	n.home.chain, n.home.log, n.home.logged = []*modelBlock{{leases: map[int]changeover.Lease{}}}, newModelLog(), false
}

func (n *modelNode) image() image {
	taken, folder := image{n.home, map[string][]byte{}}, os.DirFS(n.home.dir)
	taken.log = taken.log.copy()
	names, err := fs.Glob(folder, "*/*")
	require.NoError(n.t, err)
	for _, name := range names {
		taken.files[name], err = fs.ReadFile(folder, name)
		require.NoError(n.t, err)
	}
	return taken
}

func (n *modelNode) write(name string, content []byte) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.home.dir, name), content, 0o600))
}

var birth, checksum = regexp.MustCompile(`born \d+\.\d+`), regexp.MustCompile(`,"checksum":"\w+"`)

func reborn(content []byte, born string) []byte {
	return checksum.ReplaceAll(birth.ReplaceAll(content, []byte(born)), nil)
}

// copyFrom alters the times of birth that the files name, since the real ones are too coarse to differ for certain.
func (n *modelNode) copyFrom(old image) {
	n.newMachine()
	n.home.chain, n.home.log, n.home.logged = old.chain, old.log.copy(), old.logged
	for name, content := range old.files {
		n.write(name, reborn(content, "born elsewhere"))
	}
}

// rollBackTo is the restore of a disk's snapshot, so it takes from the files whatever would show them to be copies.
func (n *modelNode) rollBackTo(old image) {
	n.copyFrom(old)
	n.home.born = old.born
	for name, content := range old.files {
		if name == modelBackup {
			content, _, _ = bytes.Cut(content, []byte("\n"))
		}
		n.write(name, reborn(content, ""))
	}
}

// rollBackInPlace needs no reboot.
func (n *modelNode) rollBackInPlace(old image) {
	memory, booted := n.memory, n.booted
	n.rollBackTo(old)
	n.memory, n.booted = memory, booted
}

// moveSignState is how a key moves between unmodified nodes.
func (n *modelNode) moveSignState() {
	state := n.image().files[modelSignState]
	n.newMachine()
	n.write(modelSignState, state)
}
