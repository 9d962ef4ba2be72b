// Package wasmfiles lets wasmvm's files survive a kill or a loss of power. It goes by the VM's layout, and does not link it.
//
// The VM writes its files in place, and syncs none. It runs what it has compiled unchecked, so half a module fails a
// call on one node alone. And when the same code is uploaded again, it empties a file that a committed state names.
package wasmfiles

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"example.org/changeover/internal/durable"
)

const (
	// Within a VM's folder. Code is named for its SHA-256.
	codeFolder = "state/wasm"
	modules    = "cache/modules/*/*/*.module"
	codeSuffix = ".wasm"
	// deepest is how far below the home a VM's folder is looked for. wasmd's is wasm/wasm.
	deepest = 3
)

// Mend discards what any VM in the home has compiled, and puts back code whose writing was cut short. No VM may be running there.
func Mend(home string) error {
	for _, module := range find(home, modules, deepest) {
		if err := discard(module); err != nil {
			return err
		}
	}
	for _, path := range find(home, codeFolder+"/*"+codeSuffix, deepest) {
		if err := mendCode(path, filepath.Join(copiesIn(home), filepath.Base(path))); err != nil {
			return err
		}
	}
	return nil
}

// discard passes over a module that a link has led to twice, and over a folder that cannot be written, which is some backup's.
func discard(module string) error {
	if err := os.Remove(module); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// mendCode also removes a copy that is damaged, so that it is made again.
func mendCode(path, copyPath string) error {
	name := filepath.Base(path)
	copied, uncopied := os.ReadFile(copyPath)
	left, lost := os.ReadFile(path)
	switch {
	case uncopied == nil && !isCode(name, copied):
		return os.Remove(copyPath)
	case uncopied == nil && lost == nil && !bytes.Equal(left, copied) && isPartOf(copied, left):
		return durable.WriteFile(path, copied)
	}
	return nil
}

// isPartOf tells an unfinished write from a bad disk, after which a node does better to check and fetch all of its data.
func isPartOf(whole, left []byte) bool {
	for i, b := range left {
		if i >= len(whole) || b != whole[i] && b != 0 {
			return false
		}
	}
	return true
}

// A Copier keeps the copies that [Mend] needs.
type Copier struct {
	copies  string
	folders []string
	copied  map[string]bool
	cache   cache
}

// NewCopier comes after the application is built, since a VM makes its folders then.
func NewCopier(home string) *Copier {
	return &Copier{copies: copiesIn(home), folders: find(home, codeFolder, deepest), copied: map[string]bool{}}
}

// Copy copies the code that is new, and discards compiled code that has changed. It comes before each commit, which may name that code.
func (c *Copier) Copy() error {
	if err := c.cache.sweep(c.folders, func(string) bool { return false }); err != nil {
		return err
	}
	for _, folder := range c.folders {
		entries, _ := os.ReadDir(folder) // what is lost is for the check of extensions to find
		for _, entry := range entries {
			if name := entry.Name(); strings.HasSuffix(name, codeSuffix) && !c.copied[name] {
				if err := c.copy(folder, name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Recheck discards compiled code that has changed, at any time. Queries run it in a stall too.
func (c *Copier) Recheck() error { return c.cache.sweep(c.folders, isJustWritten) }

func (c *Copier) copy(folder, name string) error {
	to := filepath.Join(c.copies, name)
	if _, missing := os.Stat(to); missing != nil {
		code, _ := os.ReadFile(filepath.Join(folder, name))
		if !isCode(name, code) { // as a block leaves it that was never committed
			return nil
		}
		if err := errors.Join(durable.MkdirAll(c.copies), durable.WriteFile(to, code)); err != nil {
			return err
		}
	}
	c.copied[name] = true
	return nil
}

func copiesIn(home string) string { return filepath.Join(home, "data", "code-copies") }

func isCode(name string, content []byte) bool {
	hash := sha256.Sum256(content)
	return name == hex.EncodeToString(hash[:])+codeSuffix
}

// find returns what matches a pattern within any folder that may be a VM's. It follows links, and keeps out of databases, which have many files.
func find(folder, pattern string, depth int) (paths []string) {
	matches, _ := fs.Glob(os.DirFS(folder), pattern) // which fails only for a bad pattern
	for _, match := range matches {
		paths = append(paths, filepath.Join(folder, match))
	}
	if depth == 0 {
		return paths
	}
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if entry.Type()&(fs.ModeDir|fs.ModeSymlink) != 0 && !strings.HasSuffix(entry.Name(), ".db") {
			paths = append(paths, find(filepath.Join(folder, entry.Name()), pattern, depth-1)...)
		}
	}
	return paths
}
