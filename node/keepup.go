package node

import (
	"context"
	"time"

	"changeover/node/tip"
)

// keepUp acts when CometBFT alone would take too long to reach the tip, or never would.
func (f *follower) keepUp(ctx context.Context) {
	var pace tip.Pace
	stage := Joining
	for sleep(ctx, 500*time.Millisecond) {
		view := f.view()
		if now := f.stage(); now != stage {
			stage = now
			f.log.Info("The node's stage has changed", "stage", stage, "height", view.Height)
		}
		switch pace.Advise(view, f.genesis.InitialHeight) {
		case tip.Refetch:
			f.rejoin(ctx)
		case tip.BlockSync:
			if !f.blocksTheChain() {
				f.restart("far behind, and only a node that is starting can fetch blocks in bulk")
			}
		case tip.CarryOn:
		}
	}
}

// rejoin gives up the node's state for a newer one, once it has proof that there is a newer one.
func (f *follower) rejoin(ctx context.Context) {
	state, err := f.env.StateStore.Load()
	if trust, _ := f.rootOfTrust(); err == nil && trust.Height <= state.LastBlockHeight {
		err = f.anchorAfter(ctx, state)
	}
	if err != nil {
		f.log.Error("The peers have pruned the next block, and the node cannot yet rejoin by snapshot", "height", state.LastBlockHeight, "err", err)
		return
	}
	f.log.Error("The peers have pruned the next block: fetching the state again", "height", state.LastBlockHeight)
	f.refetch("left behind")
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
		if !sleep(ctx, time.Second) {
			return
		}
	}
	if err := f.data.DropSetAside(); err != nil {
		f.log.Error("Cannot delete the data that was set aside", "err", err)
	}
}
