package signer

import (
	"bytes"
	"io"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// A key may have its lock and not the block, and then prevotes round after round for one that it cannot propose. A quorum
// that needs it would stall. But over two-thirds prevoted for that block, and have it in their [prevotedFolder] or their consensus logs. So whoever did
// proposes it again. That is safe whatever the reason for the prevote, since a proposer may offer any valid block.

// repropose has consensus propose such a block, if it is this validator's turn next and it has none that a later quorum has prevoted for.
// It writes to consensus's state, so it may be called only while consensus waits for the precommit that ends a round.
func repropose(state *comet.RoundState, self types.Address, kept *prevotedFolder, logFile string) {
	if state.ValidRound < 0 {
		state.ValidBlock, state.ValidBlockParts = nil, nil
	}
	if !bytes.Equal(state.Validators.CopyIncrementProposerPriority(1).Proposer.Address, self) {
		return
	}
	for _, id := range strandedBlocks(state) { // in no fixed order, so that a liar's prevotes cannot crowd out a true lock
		quorum, ours := historyOf(state, id, self)
		if state.ValidRound >= 0 && quorum <= state.ValidRound {
			continue
		}
		block, parts := kept.block(state.Height, id)
		if block == nil && (ours || quorum >= 0) { // either shows that it is valid
			block, parts = blockFromLog(logFile, state.Height, id)
		}
		if block != nil {
			state.ValidRound, state.ValidBlock, state.ValidBlockParts = quorum, block, parts
			return
		}
	}
}

// strandedBlocks have a prevote in this round, though they were not proposed there.
func strandedBlocks(state *comet.RoundState) map[string]types.BlockID {
	stranded, prevotes := map[string]types.BlockID{}, state.Votes.Prevotes(state.Round)
	for i := range int32(prevotes.Size()) {
		if vote := prevotes.GetByIndex(i); vote != nil && vote.BlockID.IsComplete() {
			stranded[vote.BlockID.Key()] = vote.BlockID
		}
	}
	if state.Proposal != nil {
		delete(stranded, state.Proposal.BlockID.Key())
	}
	return stranded
}

// historyOf returns the last round in which a quorum prevoted for a block, or -1, and whether this validator ever did.
func historyOf(state *comet.RoundState, id types.BlockID, self types.Address) (quorum int32, ours bool) {
	quorum = -1
	for round := range state.Round + 1 {
		prevotes := state.Votes.Prevotes(round)
		if agreed, ok := prevotes.TwoThirdsMajority(); ok && agreed.Equals(id) {
			quorum = round
		}
		vote := prevotes.GetByAddress(self)
		ours = ours || vote != nil && vote.BlockID.Equals(id)
	}
	return quorum, ours
}

// blockOf returns nothing unless the parts are that block's.
func blockOf(parts *types.PartSet, id types.BlockID) (*types.Block, *types.PartSet) {
	var decoded cmtproto.Block
	if encoded, err := io.ReadAll(parts.GetReader()); err != nil || !parts.HasHeader(id.PartSetHeader) || decoded.Unmarshal(encoded) != nil {
		return nil, nil
	}
	if block, err := types.BlockFromProto(&decoded); err == nil && block.HashesTo(id.Hash) {
		return block, parts
	}
	return nil, nil
}
