package signer

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func blockWith(t *testing.T, tx byte) (*types.Block, *types.PartSet) {
	t.Helper()
	block := types.MakeBlock(1, []types.Tx{{tx}}, &types.Commit{}, nil)
	block.ProposerAddress, block.ValidatorsHash = keyNumber(0).PubKey().Address(), blockNumber(1).Hash
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	return block, parts
}

// Consensus goes by a quorum only if it sees that within its round. Here it saw the first in time, and the second late.
func TestTheBlockOfTheLaterQuorumIsProposed(t *testing.T) {
	set, keys := types.RandValidatorSet(4, 1)
	state := &cstypes.RoundState{Height: 1, Round: 3, Validators: set, Votes: cstypes.NewHeightVoteSet(simChain, 1, set)}
	state.Votes.SetRound(4)
	kept := prevotedFolderBeside(filepath.Join(t.TempDir(), "backup.json"))
	prevoted := func(round int32, tx byte, voters int32) (*types.Block, *types.PartSet) {
		block, parts := blockWith(t, tx)
		for i := range voters {
			vote := types.MakeVoteNoError(t, keys[i], simChain, i, 1, round, cmtproto.PrevoteType, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, timeAt(0))
			_, err := state.Votes.AddVote(vote, "", false)
			require.NoError(t, err)
			kept.keep(&cstypes.RoundState{ProposalBlockParts: parts}, vote.ToProto())
		}
		return block, parts
	}
	state.ValidBlock, state.ValidBlockParts = prevoted(0, 1, 3)
	earlier, next := state.ValidBlock, set.CopyIncrementProposerPriority(1).Proposer.Address
	later, _ := prevoted(3, 2, 1)
	repropose(state, next, &kept, "")
	require.Equal(t, earlier.Hash(), state.ValidBlock.Hash(), "one prevote is no quorum")

	prevoted(1, 2, 3)
	repropose(state, next, &kept, "")
	require.Equal(t, later.Hash(), state.ValidBlock.Hash())
	require.EqualValues(t, 1, state.ValidRound)

	kept.dropBelow(2)
	files, err := os.ReadDir(kept.path)
	require.NoError(t, err)
	require.Empty(t, files)
}

// A stall adds a block a round, and the sign state backup and the lock need room for each write.
func TestPrevotedBlocksDoNotFillTheirDisk(t *testing.T) {
	kept := prevotedFolderBeside(filepath.Join(t.TempDir(), "backup.json"))
	for tx, spare := range []int64{0, math.MaxInt64} {
		block, parts := blockWith(t, byte(tx))
		id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
		kept.spare = spare
		kept.keep(&cstypes.RoundState{ProposalBlockParts: parts}, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, BlockID: id.ToProto()})
		found, _ := kept.block(1, id)
		require.Equal(t, spare == 0, found != nil)
	}
}

// Each round of a stall logs another block, once for every peer that sends it.
func TestABlockIsFoundInTheLogHoweverMuchCameAfterIt(t *testing.T) {
	head := filepath.Join(t.TempDir(), "wal")
	logBlock := func(file string, tx byte) types.BlockID {
		block, parts := blockWith(t, tx)
		part, err := parts.GetPart(0).ToProto()
		require.NoError(t, err)
		info := cmtconsensus.MsgInfo{Msg: *(&cmtconsensus.BlockPart{Height: 1, Part: *part}).Wrap().(*cmtconsensus.Message)}
		message, err := consensus.WALFromProto(&cmtconsensus.WALMessage{Sum: &cmtconsensus.WALMessage_MsgInfo{MsgInfo: &info}})
		require.NoError(t, err)
		var content bytes.Buffer
		require.NoError(t, consensus.NewWALEncoder(&content).Encode(&consensus.TimedWALMessage{Time: timeAt(0), Msg: message}))
		require.NoError(t, os.WriteFile(file, content.Bytes(), 0o600))
		return types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	}
	ids := []types.BlockID{logBlock(head, 0)}
	for i := range byte(20) {
		ids = append(ids, logBlock(fmt.Sprintf("%s.%03d", head, i), i+1))
	}
	for i, id := range ids {
		block, _ := blockFromLog(head, 1, id)
		require.True(t, block.HashesTo(id.Hash), "block %d", i)
	}
}
