package rounds

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/pulse"
)

func TestAProposerThatABlockShowsToSignTwiceIsHurried(t *testing.T) {
	set, keys := cmttypes.RandValidatorSet(4, 1)
	blocks := store.NewBlockStore(dbm.NewMemDB())
	r := newRounds(nil, new(cmtconfig.ConsensusConfig), blocks, func(cmttypes.Address) pulse.Life { return pulse.Life{Until: time.Now().Add(time.Hour)} })
	afterEvidenceAgainst := func(validator int32) Standing {
		height := blocks.Height() + 1
		evidence, err := cmttypes.NewMockDuplicateVoteEvidenceWithValidator(height, time.Now(), keys[validator], testChain)
		require.NoError(t, err)
		block := cmttypes.MakeBlock(height, nil, &cmttypes.Commit{}, []cmttypes.Evidence{evidence})
		block.ProposerAddress = set.GetProposer().Address
		parts, err := block.MakePartSet(cmttypes.BlockPartSizeBytes)
		require.NoError(t, err)
		blocks.SaveBlock(block, parts, &cmttypes.Commit{Height: height})
		r.noteOffenders(height)
		is, _ := r.proposersStanding(&cstypes.RoundState{Validators: set}, false)
		return is
	}
	proposer, _ := set.GetByAddress(set.GetProposer().Address)
	require.Equal(t, Present, afterEvidenceAgainst((proposer+1)%4))
	require.Equal(t, Offender, afterEvidenceAgainst(proposer))
}
