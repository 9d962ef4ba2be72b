package statesync

import (
	"context"
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/application"
)

// reviveConsensus restarts a node whose consensus has stopped, unless it was meant to halt there.
func (k *Keeper) reviveConsensus(ctx context.Context) {
	stopped := make(chan struct{})
	go func() {
		k.Env.ConsensusState.(*comet.Consensus).Wait()
		close(stopped)
	}()
	select {
	case <-ctx.Done():
		return
	case <-stopped:
	}
	next := k.Tip.Last().Height + 1
	if refused := k.Node.BlockStore().LoadBlockMeta(next); refused != nil && k.Tip.Now().Halted && k.isPlannedHalt(k.App, next, refused.Header.Time) {
		return // As on a stock node, peers may need that block, and relayers its header.
	}
	if state, err := k.Env.StateStore.Load(); err == nil && state.LastBlockHeight > 0 {
		if header := k.mismatchInConsensus(state); header != nil {
			k.restartForMismatch(header, state)
			return
		}
	}
	if wait.Sleep(ctx, time.Second) { // for a fault to pass
		k.Recovery.ConsensusStopped(next)
	}
}

// isPlannedHalt reports whether the application was meant to refuse its next block.
func (s *Syncer) isPlannedHalt(app *application.Observed, height int64, at time.Time) bool {
	return app.PlannedUpgrade() == height || checkNoHaltBy(s.Home, height, at) != nil
}
