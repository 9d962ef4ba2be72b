package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/derived"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/statesync/join"
)

// A node is refuted if it has executed a block, and the next header, signed by over two-thirds of the power, shows another
// outcome. CometBFT then stands still, and goes on answering from that block. Validators who disagree among themselves refute nobody.

const (
	// refutedFile has that header, so that no later process answers from the same state.
	refutedFile = "refuted.json"
	// refetchedFile is written when such a state is given up.
	refetchedFile = "refetched"
	// refetchInterval keeps a wrong binary, which no state can cure, from fetching one after another.
	refetchInterval = 24 * time.Hour
)

// watchForRefutation restarts a node that is refuted.
func (f *follower) watchForRefutation(ctx context.Context) {
	var height int64
	var state comet.State
	var serversDue time.Time
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if now := f.tip.Last().Height; now != height || f.cmt.BlockStore().Height() > now {
			height, serversDue = now, time.Now().Add(rpcTimeout)
			continue
		}
		if state.LastBlockHeight != height {
			state, _ = f.env.StateStore.Load() // or else it is empty, and is read again
		}
		if state.LastBlockHeight == 0 {
			continue
		}
		header := f.peers.Refutation(state)
		if header == nil {
			header = f.refutationInConsensus(state)
		}
		if header == nil && time.Now().After(serversDue) && f.tip.Now().View.Proven > height {
			header, serversDue = f.refutationFromServers(ctx, state), time.Now().Add(2*rpcTimeout)
		}
		if header != nil {
			text, err := cmtjson.Marshal(header)
			if err = errors.Join(err, durable.WriteFile(f.Data.Path(refutedFile), text)); err != nil {
				f.Log.Error("Cannot note that the node's state is wrong", "err", err)
			}
			f.Recovery.Restart(catchup.Refutes(header, state).Error())
			return
		}
	}
}

// refutationInConsensus counts prevotes too, since CometBFT stops at those, and takes no precommit afterwards.
func (f *follower) refutationInConsensus(state comet.State) *cmttypes.Header {
	now := f.env.ConsensusState.(*comet.Consensus).GetRoundState()
	if now.Height != state.LastBlockHeight+1 || now.ProposalBlock == nil || catchup.Refutes(&now.ProposalBlock.Header, state) == nil {
		return nil
	}
	for _, votes := range []*cmttypes.VoteSet{now.Votes.Prevotes(now.Round), now.Votes.Precommits(now.Round), now.Votes.Precommits(now.CommitRound)} {
		if block, agreed := votes.TwoThirdsMajority(); agreed && now.ProposalBlock.HashesTo(block.Hash) {
			return &now.ProposalBlock.Header
		}
	}
	return nil
}

// refutationFromServers is for a node that no peer gives the next block.
func (f *follower) refutationFromServers(ctx context.Context, state comet.State) *cmttypes.Header {
	for _, server := range f.Comet.StateSync.RPCServers {
		if block, err := nextBlock(ctx, server, state, f.Comet.StateSync.TrustPeriod); err == nil && catchup.Refutes(block.Header, state) != nil {
			return block.Header
		}
	}
	return nil
}

// giveUpIfRefuted treats a refuted state as a damaged one, once a peer offers another. Where that would not help, it fails, and moves nothing.
func (n *node) giveUpIfRefuted(ctx context.Context) error {
	text, err := os.ReadFile(n.Data.Path(refutedFile))
	if errors.Is(err, fs.ErrNotExist) || n.Data.IsUnusable() {
		return nil
	} else if err != nil {
		return err
	}
	states, _, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	var header cmttypes.Header
	var wrong error
	if cmtjson.Unmarshal(text, &header) == nil { // or else the node will be refuted afresh
		wrong = catchup.Refutes(&header, state)
	}
	if wrong == nil { // as after a rollback
		return n.dropRefutation()
	}

	const byHand = "Check that this is the chain's binary, and run rollback to execute that block again"
	if err := derived.TruncateAbove(n.Home, state.LastBlockHeight-1); err != nil {
		return err
	}
	trust, err := n.Anchor.RootOfTrust()
	if err := errors.Join(err, n.checkWorthRefetching(state.LastBlockHeight), n.Data.CheckMovable()); err != nil {
		return fmt.Errorf("the node's state is wrong: %w. %s. It does not fetch another state: %w", wrong, byHand, err)
	}
	n.Log.Error("The node's state is wrong, and it will fetch another", "why", wrong)
	if err := join.AwaitOffer(ctx, n.joinConfig(trust), func() {
		n.Log.Error("The node's state is wrong, and no peer offers another yet. It can be stopped", "why", wrong, "by_hand", byHand)
	}); err != nil {
		return err
	}
	if err := n.Data.Damaged(); err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(n.Data.Path(refetchedFile), text), n.Data.Clear())
}

func (n *node) checkWorthRefetching(height int64) error {
	if file, err := os.Stat(n.Data.Path(refetchedFile)); err == nil && time.Since(file.ModTime()) < refetchInterval {
		return fmt.Errorf("it did that at %s, to no avail; remove %s to let it try again", file.ModTime().Format(time.RFC3339), n.Data.Path(refetchedFile))
	}
	replaying := n.Anchor.Read().Height > height+1
	if keep := history.RetentionOf(n.Home); keep.Versions.Long() && !keep.ByDefault && !replaying {
		return errors.New("that would leave a gap in the old states, which pruning in app.toml asks it to keep")
	}
	return nil
}

// dropRefutation is for when the node has another state.
func (n *node) dropRefutation() error { return os.RemoveAll(n.Data.Path(refutedFile)) }
