package signer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/volume"
)

// A prevotedFolder keeps, beside the sign state backup, what makes good a lock that has outlived the consensus logs: each block that
// the key prevoted for at the undecided height, and the prevotes for each that it precommitted. Over two-thirds prevoted for a block
// that any key is locked on, so every quorum has it here. It also has the votes that opened each round: see [prevotedFolder.keepRound].
// It keeps the height below too, since the sign state backup's commit may decide that again.
// Only time rests on it: all is verified when read, and signing goes on without it.
type prevotedFolder struct {
	path  string   // empty for none
	last  string   // the name of the last block that this life wrote
	round Position // the last that this life kept
	// spare is the room that it leaves on its disk, for the files beside it on which safety rests.
	spare int64
	// syncing is closed once the last file is synced. It is nil before the first.
	syncing chan struct{}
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
// A first prevote locks nothing, so its block may be synced beside the sign state: the caller awaits that before the vote leaves.
func (f *prevotedFolder) keep(state *comet.RoundState, vote *cmtproto.Vote) {
	if vote.Type != cmtproto.PrevoteType || vote.Round > 0 {
		defer f.await()
	}
	f.keepRound(state)
	id, err := types.BlockIDFromProto(&vote.BlockID)
	if f.path == "" || err != nil || !id.IsComplete() {
		return
	}
	name := blockFileName(vote.Height, *id)
	for _, parts := range []*types.PartSet{state.ProposalBlockParts, state.LockedBlockParts} {
		if name != f.last && parts.HasHeader(id.PartSetHeader) && parts.IsComplete() {
			f.dropBelow(vote.Height - 1)
			f.write(name, parts.GetReader(), parts.ByteSize())
			f.last = name
		}
	}
	// A quorum in the first round releases no lock.
	if vote.Type == cmtproto.PrecommitType && vote.Round > 0 {
		f.writeVotes(fmt.Sprintf("%d-prevotes-%d", vote.Height, vote.Round), votesFor(state.Votes.Prevotes(vote.Round), *id))
	}
}

// keepRound saves the quorum that brought consensus to its round. Without a log it starts again in the first, where the key may no longer
// sign, and it sends a peer only the votes of that peer's round. So a set that had lost them all would never meet in the round that it had reached.
func (f *prevotedFolder) keepRound(state *comet.RoundState) {
	round := Position{Height: state.Height, Round: state.Round}
	if f.path == "" || state.Round == 0 || round == f.round {
		return
	}
	f.round = round
	for _, set := range []*types.VoteSet{state.Votes.Precommits(state.Round - 1), state.Votes.Prevotes(state.Round), state.Votes.Precommits(state.Round)} {
		if set.HasTwoThirdsAny() {
			var votes []*cmtproto.Vote
			for _, vote := range set.List() {
				votes = append(votes, vote.ToProto())
			}
			f.writeVotes(fmt.Sprintf("%d-votes-%d", state.Height, state.Round), votes)
			return
		}
	}
}

// keepLast saves the node's last block, with its commit, if the key signed that and the folder has no sound copy, as when the key had no guard then.
// The key can sign no other at that height, so nothing else could decide it again after `rollback --hard`.
func (f *prevotedFolder) keepLast(c *chain, ours func(types.Address) bool) {
	height := c.blocks.Height()
	commit := c.seenCommit(height)
	if f.path == "" || commit == nil {
		return
	}
	if sound, _ := f.block(height, commit.BlockID); sound != nil {
		return
	}
	precommits := precommitsOf(commit)
	if !slices.ContainsFunc(precommits, func(vote *cmtproto.Vote) bool { return ours(vote.ValidatorAddress) }) {
		return
	}
	if parts, err := c.blocks.LoadBlock(height).MakePartSet(types.BlockPartSizeBytes); err == nil {
		f.writeVotes(fmt.Sprintf("%d-commit-votes-%d", height, commit.Round), precommits)
		name := blockFileName(height, commit.BlockID)
		_ = os.Truncate(filepath.Join(f.path, name), parts.ByteSize()) // a damaged copy may be longer
		f.write(name, parts.GetReader(), parts.ByteSize())
		f.await()
	}
}

func (f *prevotedFolder) writeVotes(name string, votes []*cmtproto.Vote) {
	var encoded bytes.Buffer
	for _, vote := range votes {
		_, _ = protoio.NewDelimitedWriter(&encoded).WriteMsg(vote)
	}
	f.write(name, &encoded, int64(encoded.Len()))
	f.await()
}

// write does not truncate, so that a crash cannot spoil what an earlier life wrote under that name. It only begins the syncs.
func (f *prevotedFolder) write(name string, content io.Reader, size int64) {
	f.await()
	_ = durable.MkdirAll(f.path)
	if free, err := volume.Free(f.path); err == nil && free-size < f.spare {
		return
	}
	if file, err := os.OpenFile(filepath.Join(f.path, name), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = io.Copy(file, content)
		synced := make(chan struct{})
		f.syncing = synced
		go func() {
			var both sync.WaitGroup
			both.Go(func() { _, _ = file.Sync(), file.Close() })
			_ = durable.Sync(f.path)
			both.Wait()
			close(synced)
		}()
	}
}

// await returns once all that has been written is synced.
func (f *prevotedFolder) await() {
	if f.syncing != nil {
		<-f.syncing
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

// Prevoted returns the parts of a block that the key has prevoted for, or nil.
func (g *Guard) Prevoted(height int64, id types.BlockID) *types.PartSet {
	_, parts := g.prevoted.block(height, id)
	if read := g.logged[blockFileName(height, id)]; parts == nil && read != nil {
		return read()
	}
	return parts
}

// loggedBlocks stand in for the folder's, by name. They are those that the key voted for in an earlier life, and so are in the consensus
// log, which CometBFT does not replay after `rollback --hard`. The log may be long, so it is read for no other block, and once for each.
type loggedBlocks map[string]func() *types.PartSet

func loggedBlocksOf(self types.Address, earlier []*cmtproto.Vote, logFile string) loggedBlocks {
	logged := loggedBlocks{}
	for _, vote := range earlier {
		id, err := types.BlockIDFromProto(&vote.BlockID)
		if height := vote.Height; err == nil && id.IsComplete() && bytes.Equal(vote.ValidatorAddress, self) {
			logged[blockFileName(height, *id)] = sync.OnceValue(func() *types.PartSet {
				_, parts := blockFromLog(logFile, height, *id)
				return parts
			})
		}
	}
	return logged
}

// supply gives consensus a block that is decided, and that it lacks. No round follows in which that could be proposed again, and no peer may have it.
func (c *chain) supply(state *comet.RoundState, kept func(int64, types.BlockID) *types.PartSet) {
	if state.Step != comet.RoundStepCommit || state.ProposalBlock != nil || state.Height == c.supplied {
		return
	}
	id, _ := state.Votes.Precommits(state.CommitRound).TwoThirdsMajority()
	if parts := kept(state.Height, id); parts != nil {
		c.supplied = state.Height
		for i := range int(parts.Total()) {
			_ = c.consensus.AddProposalBlockPart(state.Height, state.CommitRound, parts.GetPart(i), "prevoted") // it only queues
		}
	}
}

// votes are those on which earlier lives locked, entered a round, or saw a block decided. Consensus verifies them.
func (f *prevotedFolder) votes() (votes []*cmtproto.Vote) {
	const maxVoteBytes = 1 << 20 // with its extension, as consensus takes from a peer
	files, _ := os.ReadDir(f.path)
	for _, file := range files {
		if matches, _ := filepath.Match("*votes-*", file.Name()); !matches {
			continue
		}
		encoded, _ := os.ReadFile(filepath.Join(f.path, file.Name()))
		for reader := protoio.NewDelimitedReader(bytes.NewReader(encoded), maxVoteBytes); ; {
			vote := new(cmtproto.Vote)
			if _, err := reader.ReadMsg(vote); err != nil {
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
