package node

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"changeover/internal/wait"
	"changeover/node/tip"
)

// keepUp acts when CometBFT alone would take too long to reach the tip, or never would.
func (f *follower) keepUp(ctx context.Context) {
	var pace tip.Pace
	stage := Joining
	for wait.Sleep(ctx, 500*time.Millisecond) {
		view := f.view()
		if now := f.stage(); now != stage {
			stage = now
			f.log.Info("The node's stage has changed", "stage", stage, "height", view.Height)
		}
		switch pace.Advise(view, f.genesis.InitialHeight) {
		case tip.Refetch:
			f.rejoin(ctx)
		case tip.Replay:
			f.leap(ctx)
		case tip.BlockSync:
			if !f.blocksTheChain() && !f.peers.Starved() {
				f.restart("far behind, and only a node that is starting can fetch blocks in bulk")
			}
		case tip.CarryOn:
		}
	}
}

// rejoin gives up the node's state for a newer one, once it has proof that there is a newer one.
func (f *follower) rejoin(ctx context.Context) {
	state, err := f.env.StateStore.Load()
	if err == nil && f.cmt.BlockStore().Height() > state.LastBlockHeight {
		return // It is executing the next block, and meanwhile hears only peers that take no part in consensus.
	}
	if trust, _ := f.rootOfTrust(); err == nil && trust.Height <= state.LastBlockHeight {
		// The block may be only just made. The node goes if it is still without it when next advised to.
		if err = f.anchorAhead(ctx, state, 1); err == nil {
			return
		}
	}
	if err != nil {
		f.log.Error("The peers have pruned the next block, and the node cannot yet fetch a newer state", "height", state.LastBlockHeight, "err", err)
		return
	}
	f.log.Error("The peers have pruned the next block: fetching the state again", "height", state.LastBlockHeight)
	f.refetch("left behind")
}

// leap has a node that is far behind apply changesets in place of blocks. That costs it the blocks
// that it has, so it needs proof of the distance, and one that keeps every block goes on executing.
func (f *follower) leap(ctx context.Context) {
	if f.chunked == nil || f.sdk.MinRetainBlocks == 0 || len(f.announcer.Addresses()) == 0 {
		return
	}
	state, err := f.env.StateStore.Load()
	if err == nil {
		err = f.anchorAhead(ctx, state, tip.VastGap/2)
	}
	if err != nil {
		f.log.Error("The peers say that the node is far behind, and it has no proof", "err", err)
		return
	}
	f.log.Error("The node is far behind: fetching the changes since its state", "height", state.LastBlockHeight)
	f.refetch("far behind")
}

// reviveConsensus restarts a node whose consensus stopped at evidence that the archive could not yet
// vouch for. It waits for the archive first, or the restart would meet the same block no wiser.
func (f *follower) reviveConsensus(ctx context.Context) {
	stopped := make(chan struct{})
	go func() {
		f.env.ConsensusState.(*consensus.State).Wait()
		close(stopped)
	}()
	select {
	case <-ctx.Done():
		return
	case <-stopped:
	}
	if f.archive == nil || !f.archive.LackedHistory() {
		return
	}
	f.log.Error("Consensus stopped at evidence that is older than the archive: the node will restart when that is filled in")
	// Its queue would fill, and block the connections on which the archive's answers come.
	if err := f.cmt.ConsensusReactor().Stop(); err != nil {
		f.log.Error("Cannot stop the consensus reactor", "err", err)
	}
	for wait.Sleep(ctx, time.Second) {
		if extent := f.archive.Extent(); extent.BlocksComplete && extent.Executed >= f.app.progress().Height {
			f.restart("the archive can now vouch for old evidence")
			return
		}
	}
}

// blocksTheChain is CometBFT's test for a node that it will not let fetch blocks in bulk.
func (f *follower) blocksTheChain() bool {
	state, err := f.env.StateStore.Load()
	if err != nil {
		return false
	}
	_, self := state.Validators.GetByAddress(f.env.PubKey.Address())
	return self != nil && self.VotingPower >= state.Validators.TotalVotingPower()/3
}

// dropSetAside deletes data that was set aside, once all of it has been replaced.
func (f *follower) dropSetAside(ctx context.Context) {
	for f.stage() != Ready {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	if err := f.data.DropSetAside(); err != nil {
		f.log.Error("Cannot delete the data that was set aside", "err", err)
	}
}
