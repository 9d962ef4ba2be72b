package statesync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/checkedjson"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/subprocess"
)

// A node has an app hash mismatch if it has executed a block, and the next header, signed by over two-thirds of the power, shows another
// outcome. CometBFT then stands still, and goes on answering from that block. Validators who disagree among themselves show nothing.

const (
	// refetchedFile has the hash of the program that has last given up such a state. Another may be the right one.
	refetchedFile = "refetched-by"
	// refetchInterval keeps a wrong binary, which no state can cure, from fetching one after another.
	refetchInterval = 24 * time.Hour
)

// watchForMismatch restarts a node that has one.
func (k *Keeper) watchForMismatch(ctx context.Context) {
	var height int64
	var state comet.State
	var serversDue time.Time
	for wait.Beat(ctx, 100*time.Millisecond) {
		if now := k.Tip.Last().Height; now != height || k.Node.BlockStore().Height() > now {
			height, serversDue = now, time.Now().Add(rpcTimeout)
			continue
		}
		if state.LastBlockHeight != height {
			state, _ = k.Env.StateStore.Load() // or else it is empty, and is read again
		}
		if state.LastBlockHeight == 0 {
			continue
		}
		header := k.Peers.Refutation(state)
		if header == nil {
			header = k.mismatchInConsensus(state)
		}
		if header == nil && time.Now().After(serversDue) && k.Tip.Now().View.Proven > height {
			header, serversDue = k.mismatchFromServers(ctx, state), time.Now().Add(2*rpcTimeout)
		}
		if header != nil {
			k.restartForMismatch(header, state)
			return
		}
	}
}

func (k *Keeper) restartForMismatch(header *cmttypes.Header, state comet.State) {
	known := k.Anchor.Read()
	if known.Height < state.LastBlockHeight {
		known.Height, known.Hash = state.LastBlockHeight, state.LastBlockID.Hash
	}
	if err := errors.Join(k.Anchor.SaveUpgraded(known.Height, known.Hash, k.App.Upgraded.Load()), k.Data.NoteMismatch(header)); err != nil {
		k.Log.Error("Cannot note that the node's state is wrong", "err", err)
	}
	k.Recovery.Restart(catchup.Refutes(header, state).Error())
}

// mismatchInConsensus counts prevotes too, since CometBFT stops at those, and takes no precommit afterwards.
func (k *Keeper) mismatchInConsensus(state comet.State) *cmttypes.Header {
	now := k.Env.ConsensusState.(*comet.Consensus).GetRoundState()
	if now.Height != state.LastBlockHeight+1 || now.ProposalBlock == nil {
		return nil
	}
	for _, votes := range []*cmttypes.VoteSet{now.Votes.Prevotes(now.Round), now.Votes.Precommits(now.Round), now.Votes.Precommits(now.CommitRound)} {
		if block, agreed := votes.TwoThirdsMajority(); agreed && now.ProposalBlock.HashesTo(block.Hash) && catchup.Refutes(&now.ProposalBlock.Header, state) != nil {
			return &now.ProposalBlock.Header
		}
	}
	return nil
}

// mismatchFromServers is for a node that no peer gives the next block.
func (k *Keeper) mismatchFromServers(ctx context.Context, state comet.State) *cmttypes.Header {
	if block, err := k.nextBlock(ctx, state); err == nil && catchup.Refutes(block.Header, state) != nil {
		return block.Header
	}
	return nil
}

// readMismatch returns how the header that was noted shows a state to be wrong. After a rollback it does not.
func (s *Syncer) readMismatch(state comet.State) (mismatch, err error) {
	header, err := s.Data.NotedMismatch()
	if errors.Is(err, checkedjson.ErrDamaged) { // it will be found afresh
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return catchup.Refutes(header, state), nil
}

// checkWorthRefetching takes the heights of the node's state, of its first block if it has any, and of its trusted block.
func (s *Syncer) checkWorthRefetching(height, base, trusted int64) error {
	by, _ := os.ReadFile(s.Data.Path(refetchedFile))
	if file, err := os.Stat(s.Data.Path(refetchedFile)); err == nil && string(by) == subprocess.ProgramHash() && time.Since(file.ModTime()) < refetchInterval {
		return fmt.Errorf("it did that at %s, to no avail; remove %s to let it try again", file.ModTime().Format(time.RFC3339), s.Data.Path(refetchedFile))
	}
	// A restored backup is below its anchor too, but a node that replays the chain as a repair has put its history on the shelf.
	// A joiner has none yet if it is below the block that it was told to join at, or has got no further than its first.
	noHistory := s.Data.IsReplacing() && (trusted > height+1 || base == 0 || base >= height)
	keep := history.RetentionOf(s.Home)
	// Nothing is wrong with the data of a node whose binary has come before its height.
	if upgraded := s.Anchor.Read().Upgraded; upgraded >= height && base > 0 && !s.isArriving(height) {
		if err := keep.Forbids(history.Span{Base: base, Height: height}, s.Genesis.InitialHeight, upgraded); err != nil {
			return fmt.Errorf("%w. If this binary came too soon, run rollback, and then the former binary up to the chain's upgrade", err)
		}
	}
	if keep.Versions.Long() && !keep.ByDefault && !noHistory {
		return errors.New("that would leave a gap in the old states, which pruning in app.toml asks it to keep")
	}
	return nil
}
