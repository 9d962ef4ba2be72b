package consensus

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestAProposerThatABlockShowsToSignTwiceIsHurried(t *testing.T) {
	set, keys := cmttypes.RandValidatorSet(4, 1)
	blocks := store.NewBlockStore(dbm.NewMemDB())
	known := newOffenders(blocks)
	seen := attendance{relayed: func(int64, int32) bool { return true }, offended: known.has}
	afterEvidenceAgainst := func(validator int32) presence {
		height := blocks.Height() + 1
		evidence, err := cmttypes.NewMockDuplicateVoteEvidenceWithValidator(height, time.Now(), keys[validator], testChain)
		require.NoError(t, err)
		block := cmttypes.MakeBlock(height, nil, &cmttypes.Commit{}, []cmttypes.Evidence{evidence})
		block.ProposerAddress = set.GetProposer().Address
		parts, err := block.MakePartSet(cmttypes.BlockPartSizeBytes)
		require.NoError(t, err)
		blocks.SaveBlock(block, parts, &cmttypes.Commit{Height: height})
		known.note(height)
		return seen.proposer(&cstypes.RoundState{Validators: set, Votes: cstypes.NewHeightVoteSet(testChain, height+1, set)})
	}
	proposer, _ := set.GetByAddress(set.GetProposer().Address)
	require.Equal(t, present, afterEvidenceAgainst((proposer+1)%4))
	require.Equal(t, absent, afterEvidenceAgainst(proposer))
}
