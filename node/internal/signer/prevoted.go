package signer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/volume"
)

// A prevotedFolder keeps, beside the sign state backup, what makes good a lock that has outlived the consensus logs: each block that
// the key prevoted for at the undecided height, and the prevotes for each that it precommitted. Over two-thirds prevoted for a block
// that any key is locked on, so every quorum has it here. Only time rests on it: all is verified when read, and signing goes on without it.
type prevotedFolder struct {
	path string // empty for none
	last string // the name of the last block that this life wrote
	// spare is the room that it leaves on its disk, for the files beside it on which safety rests.
	spare int64
}

func prevotedFolderBeside(backupFile string) prevotedFolder {
	if backupFile == "" {
		return prevotedFolder{}
	}
	return prevotedFolder{path: filepath.Join(filepath.Dir(backupFile), "prevoted"), spare: 16 << 20}
}

func blockFileName(height int64, id types.BlockID) string {
	return fmt.Sprintf("%d-block-%X", height, id.Hash)
}

// keep comes before the key signs a vote, and may be called only while consensus waits for that.
func (f *prevotedFolder) keep(state *cstypes.RoundState, vote *cmtproto.Vote) {
	id, err := types.BlockIDFromProto(&vote.BlockID)
	if f.path == "" || err != nil || !id.IsComplete() {
		return
	}
	name := blockFileName(vote.Height, *id)
	for _, parts := range []*types.PartSet{state.ProposalBlockParts, state.LockedBlockParts} {
		if name != f.last && parts.HasHeader(id.PartSetHeader) && parts.IsComplete() {
			f.dropBelow(vote.Height)
			f.write(name, parts.GetReader(), parts.ByteSize())
			f.last = name
		}
	}
	// A quorum in the first round releases no lock.
	if vote.Type == cmtproto.PrecommitType && vote.Round > 0 {
		var encoded bytes.Buffer
		for _, prevote := range votesFor(state.Votes.Prevotes(vote.Round), *id) {
			_, _ = protoio.NewDelimitedWriter(&encoded).WriteMsg(prevote)
		}
		f.write(fmt.Sprintf("%d-prevotes-%d", vote.Height, vote.Round), &encoded, int64(encoded.Len()))
	}
}

// write does not truncate, so that a crash cannot spoil what an earlier life wrote under that name.
func (f *prevotedFolder) write(name string, content io.Reader, size int64) {
	_ = durable.MkdirAll(f.path)
	if free, err := volume.Free(f.path); err == nil && free-size < f.spare {
		return
	}
	if file, err := os.OpenFile(filepath.Join(f.path, name), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = io.Copy(file, content)
		_, _, _ = file.Sync(), file.Close(), durable.Sync(f.path)
	}
}

func (f *prevotedFolder) dropBelow(height int64) {
	files, _ := os.ReadDir(f.path)
	for _, file := range files {
		var of int64
		if _, err := fmt.Sscanf(file.Name(), "%d-", &of); err == nil && of < height {
			_ = os.Remove(filepath.Join(f.path, file.Name()))
		}
	}
}

// block returns nothing unless the folder has all of it.
func (f *prevotedFolder) block(height int64, id types.BlockID) (*types.Block, *types.PartSet) {
	if f.path == "" {
		return nil, nil
	}
	encoded, _ := os.ReadFile(filepath.Join(f.path, blockFileName(height, id)))
	if len(encoded) == 0 {
		return nil, nil
	}
	return blockOf(types.NewPartSetFromData(encoded, types.BlockPartSizeBytes), id)
}

// supply gives consensus a block that is decided, and that it lacks. No round follows in which that could be proposed again, and no peer may have it.
func (c *chain) supply(state *cstypes.RoundState, kept *prevotedFolder) {
	if state.Step != cstypes.RoundStepCommit || state.ProposalBlock != nil || state.Height == c.supplied {
		return
	}
	id, _ := state.Votes.Precommits(state.CommitRound).TwoThirdsMajority()
	if _, parts := kept.block(state.Height, id); parts != nil {
		c.supplied = state.Height
		for i := range int(parts.Total()) {
			_ = c.consensus.AddProposalBlockPart(state.Height, state.CommitRound, parts.GetPart(i), "prevoted") // it only queues
		}
	}
}

// prevotes are those that earlier lives locked on. Consensus verifies them.
func (f *prevotedFolder) prevotes() (votes []*cmtproto.Vote) {
	const maxVoteBytes = 1 << 10
	files, _ := os.ReadDir(f.path)
	for _, file := range files {
		if matches, _ := filepath.Match("*-prevotes-*", file.Name()); !matches {
			continue
		}
		encoded, _ := os.ReadFile(filepath.Join(f.path, file.Name()))
		for records := protoio.NewDelimitedReader(bytes.NewReader(encoded), maxVoteBytes); ; {
			vote := new(cmtproto.Vote)
			if _, err := records.ReadMsg(vote); err != nil {
				break
			}
			votes = append(votes, vote)
		}
	}
	return votes
}

func votesFor(set *types.VoteSet, id types.BlockID) (votes []*cmtproto.Vote) {
	for i := range int32(set.Size()) {
		if vote := set.GetByIndex(i); vote != nil && vote.BlockID.Equals(id) {
			votes = append(votes, vote.ToProto())
		}
	}
	return votes
}
