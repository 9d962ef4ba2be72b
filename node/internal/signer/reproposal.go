package signer

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A key may have its lock and not the block, and then prevotes round after round for one that it cannot propose. A quorum
// that needs it would stall. But over two-thirds prevoted for that block, and their consensus logs have it. So whoever did
// proposes it again. That is safe whatever the reason for the prevote, since a proposer may offer any valid block.

// repropose has consensus propose such a block, if it is this validator's turn next and it has none that a quorum has prevoted for.
// It writes to consensus's state, so it may be called only while consensus waits for the precommit that ends a round.
func repropose(state *cstypes.RoundState, self types.Address, logFile string) {
	if state.ValidRound >= 0 {
		return
	}
	state.ValidBlock, state.ValidBlockParts = nil, nil
	if !bytes.Equal(state.Validators.CopyIncrementProposerPriority(1).Proposer.Address, self) {
		return
	}
	if id, found := strandedBlock(state, self); found {
		state.ValidBlock, state.ValidBlockParts = blockFromLog(logFile, state.Height, id)
	}
}

// strandedBlock is one that has a prevote in this round, though it was not proposed there, and that has had our own.
func strandedBlock(state *cstypes.RoundState, self types.Address) (types.BlockID, bool) {
	ours := map[string]types.BlockID{}
	for round := range state.Round + 1 {
		if vote := state.Votes.Prevotes(round).GetByAddress(self); vote != nil && vote.BlockID.IsComplete() {
			ours[vote.BlockID.Key()] = vote.BlockID
		}
	}
	if state.Proposal != nil {
		delete(ours, state.Proposal.BlockID.Key())
	}
	for _, id := range ours { // in no fixed order, so that a liar's prevotes cannot crowd out a true lock
		if state.Votes.Prevotes(state.Round).BitArrayByBlockID(id) != nil {
			return id, true
		}
	}
	return types.BlockID{}, false
}

// blockFromLog returns nothing unless the log has the whole block. It reads the newest files first, and stops when it has that.
func blockFromLog(logFile string, height int64, id types.BlockID) (*types.Block, *types.PartSet) {
	older, _ := filepath.Glob(logFile + ".[0-9]*")
	slices.SortFunc(older, func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) })
	parts := types.NewPartSetFromHeader(id.PartSetHeader)
	for _, file := range append([]string{logFile}, older...) {
		if addLoggedParts(parts, file, height); !parts.IsComplete() {
			continue
		}
		var decoded cmtproto.Block
		if encoded, err := io.ReadAll(parts.GetReader()); err != nil || decoded.Unmarshal(encoded) != nil {
			break
		}
		if block, err := types.BlockFromProto(&decoded); err == nil && block.HashesTo(id.Hash) {
			return block, parts
		}
		break
	}
	return nil, nil
}

func addLoggedParts(parts *types.PartSet, file string, height int64) {
	content, _ := os.ReadFile(filepath.Clean(file))
	for records := consensus.NewWALDecoder(bytes.NewReader(content)); ; {
		record, err := records.Decode()
		if err != nil {
			return
		}
		message, _ := consensus.WALToProto(record.Msg)
		if info := message.GetMsgInfo(); info != nil && info.Msg.GetBlockPart().GetHeight() == height {
			if part, err := types.PartFromProto(&info.Msg.GetBlockPart().Part); err == nil {
				_, _ = parts.AddPart(part) // which refuses another block's
			}
		}
	}
}
