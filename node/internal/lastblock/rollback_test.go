package lastblock

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// topBlock is a store whose newest block changes the set.
type topBlock struct {
	comet.Blocks
	parts  *cmttypes.PartSet
	commit *cmttypes.ExtendedCommit
}

func (b topBlock) Height() int64                                          { return b.commit.Height }
func (b topBlock) LoadBlockExtendedCommit(int64) *cmttypes.ExtendedCommit { return b.commit }
func (b topBlock) LoadBlockPart(_ int64, i int) *cmttypes.Part            { return b.parts.GetPart(i) }
func (b topBlock) LoadBlockMeta(int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{BlockID: b.commit.BlockID, Header: cmttypes.Header{NextValidatorsHash: []byte("others")}}
}

func TestRollbacksKeepEveryBlockThatChangesTheSetUntilItIsStoredAgain(t *testing.T) {
	dir, parts := t.TempDir(), cmttypes.NewPartSetFromData([]byte("a block"), cmttypes.BlockPartSizeBytes)
	set, keys := cmttypes.RandValidatorSet(1, 1)
	for _, height := range []int64{8, 7, 6} {
		votes := cmttypes.NewVoteSet("chain", height, 0, cmtproto.PrecommitType, set)
		commit, err := cmttypes.MakeExtCommit(cmttypes.BlockID{Hash: parts.Hash(), PartSetHeader: parts.Header()}, height, 0, votes, keys, time.Now(), false)
		require.NoError(t, err)
		require.NoError(t, BeforeRollback(dir, topBlock{parts: parts, commit: commit}))
	}
	copied := func() (heights []int64) {
		files, err := os.ReadDir(dir)
		require.NoError(t, err)
		for _, file := range files {
			votes, _ := readCopy(filepath.Join(dir, file.Name()))
			heights = append(heights, votes[0].Height)
		}
		return heights
	}
	require.Equal(t, []int64{6, 7, 8}, copied())
	dropRolledBackCopies(dir, 7)
	require.Equal(t, []int64{8}, copied())
}
