package changeover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// crowd adds so many validators of little power to a set.
func crowd(set powers, count int) powers {
	all := powers{}
	for name, power := range set {
		all[name] = power * 1000
	}
	for i := range count {
		all[fmt.Sprint("small", i)] = 1
	}
	return all
}

func (c *chain) limits(blockBytes, evidenceBytes, gas int64) *consensustypes.MsgUpdateParams {
	params := c.state().ConsensusParams()
	params.Block.MaxBytes, params.Evidence.MaxBytes, params.Block.MaxGas = blockBytes, evidenceBytes, gas
	return &consensustypes.MsgUpdateParams{Authority: governance, Block: params.Block, Evidence: params.Evidence, Validator: params.Validator, Abci: params.Abci}
}

// requireRoom works out the next block's room as CometBFT's proposer does when evidence is pending.
func (c *chain) requireRoom() {
	c.Helper()
	params, signers := cmttypes.ConsensusParamsFromProto(c.state().ConsensusParams()), c.sets[c.height+1].Size()
	require.NoError(c, params.ValidateBasic())
	if params.Block.MaxBytes == -1 {
		params.Block.MaxBytes = cmttypes.MaxBlockSizeBytes
	}
	var room int64
	require.NotPanics(c, func() { room = cmttypes.MaxDataBytes(params.Block.MaxBytes, params.Evidence.MaxBytes, signers) }, "at height %d", c.height+1)
	require.GreaterOrEqual(c, room, int64(16_000), "bytes for transactions")
	if latest := c.status().Changeover; latest.Phase == types.PhaseArmed || latest.Phase == types.PhaseCommitted && c.height < latest.HandoffHeight {
		require.Zero(c, params.Evidence.MaxBytes)
	} else {
		require.GreaterOrEqual(c, params.Evidence.MaxBytes, types.EvidenceRoom(signers))
	}
	require.True(c, params.Block.MaxGas == -1 || params.Block.MaxGas >= 1_000_000, "%d gas", params.Block.MaxGas)
}

// withSmallBlocks has every block from now on checked for its room.
func (c *chain) withSmallBlocks() {
	c.do(c.limits(200_000, 10_000, -1))
	c.block()
	c.courier = c.requireRoom
}

func TestBlocksHaveRoomWhateverGovernanceSets(t *testing.T) {
	c := newChain(t, oldSet)
	for _, limits := range [][3]int64{
		{1, 0, -1}, {1 << 20, 1 << 20, -1}, {1 << 20, 50_000, 0}, {1 << 20, 50_000, 1},
		{-1, cmttypes.MaxBlockSizeBytes, -1}, {cmttypes.MaxBlockSizeBytes, cmttypes.MaxBlockSizeBytes, -1},
	} {
		c.enact(c.limits(limits[0], limits[1], limits[2]))
		c.requireRoom()
	}
}

func TestLimitsThatLeaveRoomStayAsGovernanceSetThem(t *testing.T) {
	c := newChain(t, oldSet)
	for _, blockBytes := range []int64{-1, 200_000} {
		asked := c.limits(blockBytes, 50_000, 1_000_000)
		c.enact(asked)
		require.Equal(t, asked.Block, c.state().ConsensusParams().Block)
		require.Equal(t, asked.Evidence, c.state().ConsensusParams().Evidence)
	}
}

// CometBFT reserves room for the last commit by the size of the set that comes after it, and refuses a block that is too large.
func TestAFullBlockHoldsTheCommitOfAFarLargerSet(t *testing.T) {
	c := newChain(t, oldSet)
	c.withSmallBlocks()
	c.do(plan(t, listOf(crowd(listedSet, 180)), types.Rules{}))
	c.startBeating(listedSet)
	c.until(types.PhaseSwitched)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.until(types.PhaseCommitted)

	params, tx := c.state().ConsensusParams(), c.tx(payment(account("user")))
	for range 4 {
		room := cmttypes.MaxDataBytesNoEvidence(params.Block.MaxBytes, c.sets[c.height+1].Size())
		reaped := slices.Repeat([][]byte{tx}, int(room/cmttypes.ComputeProtoSizeForTxs([]cmttypes.Tx{tx})))
		offer := &abci.RequestPrepareProposal{Height: c.height + 1, Time: c.now, Txs: reaped, MaxTxBytes: room}
		commit := &cmttypes.Commit{}
		for _, vote := range c.votes(c.height) {
			offer.LocalLastCommit.Votes = append(offer.LocalLastCommit.Votes, abci.ExtendedVoteInfo{Validator: vote.Validator, BlockIdFlag: cmtproto.BlockIDFlagCommit})
			commit.Signatures = append(commit.Signatures, cmttypes.CommitSig{
				BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: vote.Validator.Address, Timestamp: c.now.Add(time.Second - 1), Signature: make([]byte, 64),
			})
		}
		proposal, err := c.app.PrepareProposal(offer)
		require.NoError(t, err)
		size := int64(cmttypes.MakeBlock(offer.Height, cmttypes.ToTxs(proposal.Txs), commit, nil).Size())
		require.LessOrEqual(t, size, params.Block.MaxBytes, "%d signed the last block", len(commit.Signatures))
		if len(commit.Signatures) == c.sets[c.height+1].Size() {
			require.Len(t, proposal.Txs, len(reaped), "room was left unused")
		}
		c.block()
	}
}
