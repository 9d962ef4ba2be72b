package lastblock

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// BeforeRollback leaves in dir a copy of a stopped node's newest block, if that may be a set's last. The next set
// never signed it, and so could not commit it again. A start takes the copy up, as it does that of a block that was held.
func BeforeRollback(dir string, blocks comet.Blocks) (err error) {
	defer func() { // CometBFT panics at damage, which may be the very reason for the rollback
		if damage := recover(); damage != nil {
			err = fmt.Errorf("%v", damage)
		}
	}()
	height := blocks.Height()
	meta := blocks.LoadBlockMeta(height)
	if meta == nil || bytes.Equal(meta.Header.ValidatorsHash, meta.Header.NextValidatorsHash) {
		return nil
	}
	commit := blocks.LoadBlockExtendedCommit(height)
	if commit == nil {
		commit = blocks.LoadSeenCommit(height).WrappedExtendedCommit()
	}
	c := &blockCopy{height: height}
	for i, signature := range commit.ExtendedSignatures {
		if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			c.addVote(commit.GetExtendedVote(int32(i)))
		}
	}
	for i := range int(meta.BlockID.PartSetHeader.Total) {
		c.addPart(blocks.LoadBlockPart(height, i))
	}
	return c.write(rolledBackCopy(dir, height))
}

// Each block has its own file, since the set may change at several of those that are rolled back.
const rolledBackName = "rolled_back_%d.bin"

func rolledBackCopy(dir string, height int64) string {
	return filepath.Join(dir, fmt.Sprintf(rolledBackName, height))
}

// dropRolledBackCopies removes those up to a height, which the node has stored again.
func dropRolledBackCopies(dir string, stored int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		var height int64
		if _, err := fmt.Sscanf(file.Name(), rolledBackName, &height); err == nil && height <= stored {
			_ = os.Remove(rolledBackCopy(dir, height)) // it only takes room
		}
	}
}
