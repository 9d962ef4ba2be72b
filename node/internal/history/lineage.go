package history

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
)

// No reset removes the shelf. So after a restart from an export it has another chain's blocks, perhaps under the same id and heights.

// lineageFile is in a shelved block store, and names the genesis under which the node first opened that.
const lineageFile = "CHAIN"

// foreignFile is beside it if the last true genesis file that the node had was another chain's.
const foreignFile = "FOREIGN"

// A lineage tells a chain from those that it was exported from.
type lineage struct {
	chainID       string
	initialHeight int64
	// guessed is set if the genesis file is unverified, so that the true first height may be later.
	guessed bool
	// reached is how far the node is known to have come on this chain.
	reached int64
}

// claim reports whether the blocks in a folder may be this chain's, and notes there which it is. lowest is the first one's header.
// A guess overturns nothing that was found with a true genesis file.
func (l lineage) claim(dir string, lowest *cmttypes.Header) (bool, error) {
	mark := filepath.Join(dir, foreignFile)
	_, err := os.Stat(mark)
	marked := err == nil
	if !marked && !errors.Is(err, fs.ErrNotExist) || marked && l.guessed {
		return false, err
	}
	switch own, err := l.matchNote(dir, lowest); {
	case err != nil, l.guessed, own != marked:
		return own, err
	case own:
		return true, durable.Remove(mark)
	default:
		return false, durable.WriteFile(mark, nil)
	}
}

func (l lineage) matchNote(dir string, lowest *cmttypes.Header) (bool, error) {
	fits := lowest.Height >= l.initialHeight && lowest.LastBlockID.IsZero() == (lowest.Height == l.initialHeight)
	if lowest.ChainID != l.chainID || !fits && !l.guessed {
		return false, nil
	}
	own, guess := fmt.Sprintf("%s from height %d\n", l.chainID, l.initialHeight), l.chainID+" from an unknown height\n"
	path := filepath.Join(dir, lineageFile)
	noted, err := os.ReadFile(path)
	switch unclaimed := errors.Is(err, fs.ErrNotExist); {
	case !unclaimed && string(noted) != guess:
		return string(noted) == own || l.guessed && strings.HasPrefix(string(noted), l.chainID+" from height "), err
	case l.guessed:
		return true, durable.WriteFile(path, []byte(guess))
	case unclaimed || l.reached >= lowest.Height: // the chain's own file has been put in
		return true, durable.WriteFile(path, []byte(own))
	default: // the node has begun again
		return false, durable.WriteFile(path, []byte("a former "+guess))
	}
}

// has reports whether a folder has a block that may be served: one that the node has reached, and that no header which it knows contradicts.
func (s *Shelf) has(f *folder, height, reached int64) bool {
	if f.blocks == nil || f.foreign || height > reached {
		return false
	}
	meta, known := f.blocks.LoadBlockMeta(height), s.header(height)
	return meta != nil && meta.Header.ChainID == s.chainID && (known == nil || bytes.Equal(known.Hash(), meta.BlockID.Hash))
}
