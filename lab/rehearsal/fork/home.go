// Package fork makes a shadow fork: a copy of a real chain's state, in which a rehearsal's validators take the place of its own.
//
// The real node's home is only read, and as plain files: no database is opened there. The rewriting is done here, in the
// laboratory, with the SDK's own keepers. No daemon has any of it, so nothing can set it off on a real node.
package fork

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/lab/rehearsal/machine"
)

// The two places for a state.
const (
	stockFolder   = "data/application.db"
	chunkedFolder = "data/chunked.db"
)

// usualExtensions are where CosmWasm keeps the code of contracts, and of light clients.
var usualExtensions = []string{"*wasm*", "data/*wasm*", "*/state/wasm", "data/*/state/wasm"}

// notState are the folders of a home that are the node's, or its operator's, whatever pattern matches them.
var notState = []string{
	"config", "cosmovisor", "data", "data?*", "backup*", "log*", "tmp", "lost+found", ".*", "*key*", "*secret*",
	"data/blockstore.db", "data/state.db", "data/evidence.db", "data/tx_index.db", "data/cs.wal", "data/snapshots", "data/lost+found", "data/*key*",
	"data/archive.db", "data/index.db", "data/history", "data/incoming", "data/outgoing", "data/empty-store", "data/pending-txs", "data/set-aside",
	"data/accepted-txs*", "data/carried-txs", "data/saved-mempool*", "data/chunked-*.db", "data/code-copies", "data/kept",
}

// A Home is that of a real node.
type Home struct {
	ChainID   string
	GasPrices string   // the least that the node takes
	Folders   []string // that hold the chain's state
	Bytes     int64    // in those

	dir   string
	files []file
}

// A file is known by enough to see whether it has been written.
type file struct {
	path           string // from the home
	size, modified int64
}

// ReadHome lists what is to be copied.
func ReadHome(dir string) (*Home, error) {
	h := &Home{dir: dir}
	genesis, err := os.Open(filepath.Join(dir, "config", "genesis.json"))
	if err != nil {
		return nil, fmt.Errorf("%w: name a node's home, which has config and data", err)
	}
	defer genesis.Close()
	if h.ChainID, err = genutiltypes.ParseChainIDFromGenesis(genesis); err != nil {
		return nil, fmt.Errorf("%s: %w", genesis.Name(), err)
	}
	var config struct {
		GasPrices  string `toml:"minimum-gas-prices"`
		Changeover struct {
			Store      string
			Extensions []string `toml:"extension-folders"`
		}
	}
	if text, err := textfile.Read(filepath.Join(dir, "config", "app.toml")); err == nil {
		_ = toml.Unmarshal(text, &config) // they are only hints
	}
	store, unused := stockFolder, chunkedFolder
	if isDir(filepath.Join(dir, chunkedFolder)) && config.Changeover.Store != "iavl" {
		store, unused = unused, store
	}
	if !isDir(filepath.Join(dir, store)) {
		return nil, fmt.Errorf("%s has no %s: name the home of a node that has run", dir, store)
	}
	h.GasPrices, h.Folders = config.GasPrices, stateFolders(dir, unused, slices.Concat([]string{store}, usualExtensions, config.Changeover.Extensions))
	h.files, err = h.list()
	for _, f := range h.files {
		h.Bytes += f.size
	}
	return h, err
}

// stateFolders takes only folders in which a pattern finds something, since no list of the forms of a key could be whole.
func stateFolders(dir, unused string, patterns []string) (folders []string) {
	var named []string
	for _, pattern := range patterns {
		found, _ := fs.Glob(os.DirFS(dir), filepath.Clean(pattern)) // a node refuses a malformed one
		named = append(named, found...)
	}
	config, _ := os.Stat(filepath.Join(dir, "config")) // a link may give it another name
	for _, parent := range []string{"data", "."} {
		entries, _ := os.ReadDir(filepath.Join(dir, parent)) // the store has been found, and nothing else is sure to be there
		for _, entry := range entries {
			folder := filepath.Join(parent, entry.Name())
			matches := func(pattern string) bool { match, _ := filepath.Match(pattern, folder); return match }
			isNamed := slices.ContainsFunc(named, func(path string) bool { return path == folder || strings.HasPrefix(path, folder+"/") })
			info, err := os.Stat(filepath.Join(dir, folder))
			if err == nil && isNamed && info.IsDir() && !os.SameFile(info, config) && folder != unused && !slices.ContainsFunc(notState, matches) {
				folders = append(folders, folder)
			}
		}
	}
	return folders
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// list follows a link that stands for one of the folders, and none inside them.
func (h *Home) list() (files []file, err error) {
	for _, folder := range h.Folders {
		err = errors.Join(err, fs.WalkDir(os.DirFS(h.dir), folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			info, err := entry.Info()
			if err == nil {
				files = append(files, file{path, info.Size(), info.ModTime().UnixNano()})
			}
			return err
		}))
	}
	return files, err
}

// Copy fills dir with the state. It takes no lock, so it knows of a running node only by what that writes meanwhile.
func (h *Home) Copy(ctx context.Context, dir string) error {
	if err := machine.CheckRoom(filepath.Dir(dir), machine.Need{DiskBytes: float64(h.Bytes)}); err != nil {
		return err
	}
	var err error
	for i := 0; i < len(h.files) && err == nil; i++ {
		from := filepath.Join(h.dir, h.files[i].path)
		if err = ctx.Err(); err == nil && !h.isKey(h.files[i]) {
			err = copyFile(from, filepath.Join(dir, h.files[i].path))
		}
	}
	if now, _ := h.list(); !slices.Equal(now, h.files) {
		return fmt.Errorf("the data in %s changed while it was being copied: stop that node first, or name a backup of its home", h.dir)
	}
	return err
}

// isKey spots a key that an operator has left outside config. A store holds none, and anybody can write any word into one.
func (h *Home) isKey(f file) bool {
	const largestKeyFile = 64 << 10
	if strings.HasPrefix(f.path, stockFolder+"/") || strings.HasPrefix(f.path, chunkedFolder+"/") || f.size > largestKeyFile {
		return false
	}
	content, _ := os.ReadFile(filepath.Join(h.dir, f.path)) // if it cannot be read, copying it will say so
	return strings.Contains(f.path, "keyring") || strings.Contains(f.path, "priv_validator") ||
		bytes.Contains(content, []byte(`"priv_key"`)) || bytes.Contains(content, []byte("PRIVATE KEY---"))
}

// Clone gives another home the state at dir, which is the rehearsal's own copy. They share the tables, which no database writes twice.
func Clone(dir, home string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(dir, path), filepath.Join(home, path)
		switch extension := filepath.Ext(path); {
		case err != nil:
			return err
		case path == copyMark:
			return nil
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case (extension == ".ldb" || extension == ".sst") && os.Link(from, to) == nil:
			return nil
		default:
			return copyFile(from, to)
		}
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
