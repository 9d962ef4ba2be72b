package node

import (
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/outcome"
)

// openEvents is called once the tip knows whether the last block is vouched for, and before CometBFT starts.
func (f *follower) openEvents() error {
	executor, err := comet.ExecutorOf(f.env.ConsensusState.(*comet.Consensus))
	if err != nil {
		return err
	}
	states, blocks, err := f.Recovery.LenientStores()
	if err != nil {
		return err
	}
	if f.events, err = outcome.NewEvents(f.cmt.EventBus(), f.feedsSQL(), f.tip); err != nil {
		return err
	}
	f.events.Resume(states, blocks)
	executor.SetEventBus(f.events)
	return nil
}
