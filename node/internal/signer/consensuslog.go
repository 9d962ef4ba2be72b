package signer

import (
	"bytes"
	"cmp"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// logFiles are those of the consensus log, the newest first.
func logFiles(head string) []string {
	older, _ := filepath.Glob(head + ".[0-9]*")
	slices.SortFunc(older, func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) })
	return append([]string{head}, older...)
}

// records yields a file's, up to any damage.
func records(content []byte) iter.Seq[*cmtconsensus.WALMessage] {
	return func(yield func(*cmtconsensus.WALMessage) bool) {
		for decoder := comet.NewWALDecoder(bytes.NewReader(content)); ; {
			record, err := decoder.Decode()
			if err != nil {
				return
			}
			if message, err := comet.WALToProto(record.Msg); err == nil && !yield(message) {
				return
			}
		}
	}
}

// lastLogged is the last signature at the end of the log that this node made with a key, and did not get from a peer. It is zero if there is none.
// locked is the last of those that is a precommit for a block.
func lastLogged(disk *reader, logFile, chainID string, pub crypto.PubKey) (signed, locked proof) {
	files := logFiles(logFile)
	for _, file := range files[:min(2, len(files))] { // the newest may only just have been begun
		var last proof
		var l lock
		for record := range records(disk.read(file)) {
			var own proof
			switch info := record.GetMsgInfo(); {
			case info == nil || info.PeerID != "":
			case info.Msg.GetVote().GetVote() != nil:
				own = voteProof(chainID, info.Msg.GetVote().Vote)
			case info.Msg.GetProposal() != nil:
				own = proposalProof(chainID, &info.Msg.GetProposal().Proposal)
			}
			if own.At.after(last.At) {
				last = own
			}
			l.take(own)
		}
		if last.At.after(signed.At) && last.verify(chainID, pub) == nil {
			signed = last
		}
		if l.Precommit.verify(chainID, pub) == nil {
			return signed, l.Precommit
		}
	}
	return signed, proof{}
}

// blockFromLog returns nothing unless the log has the whole block. It stops reading when it has that.
func blockFromLog(logFile string, height int64, id types.BlockID) (*types.Block, *types.PartSet) {
	parts := types.NewPartSetFromHeader(id.PartSetHeader)
	for _, file := range logFiles(logFile) {
		for record := range records(new(reader).read(file)) {
			if info := record.GetMsgInfo(); info != nil && info.Msg.GetBlockPart().GetHeight() == height {
				if part, err := types.PartFromProto(&info.Msg.GetBlockPart().Part); err == nil {
					_, _ = parts.AddPart(part) // which refuses another block's
				}
			}
		}
		if parts.IsComplete() {
			return blockOf(parts, id)
		}
	}
	return nil, nil
}

// removedVotes returns nothing unless the log says that the undecided height has ended, as after `rollback --hard`. CometBFT then replays none of it.
// They are the precommits for a block at that height, and the key's own votes at the next. Consensus verifies them.
func removedVotes(logFile string, height int64, self types.Address) (votes []*cmtproto.Vote) {
	var ended, began bool
	for _, file := range logFiles(logFile) {
		for record := range records(new(reader).read(file)) {
			if end := record.GetEndHeight(); end != nil {
				ended, began = ended || end.Height == height, began || end.Height < height
			}
			info := record.GetMsgInfo()
			if info == nil {
				continue
			}
			switch vote := info.Msg.GetVote().GetVote(); {
			case vote == nil:
			case vote.Height == height && vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0,
				vote.Height == height+1 && bytes.Equal(vote.ValidatorAddress, self):
				votes = append(votes, vote)
			}
		}
		if began {
			break
		}
	}
	if !ended {
		return nil
	}
	return votes
}
