package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/statesync/extension"
)

const (
	complainInterval = 30 * time.Second
	// provenVariable carries a proven height across a restart into block sync. A node that is slow
	// might otherwise leave block sync before the proof has come again, and so restart over and over.
	provenVariable = "CHANGEOVER_PROVEN_HEIGHT"
)

// keepUp acts when CometBFT alone would take too long to reach the tip, or never would.
func (f *follower) keepUp(ctx context.Context) {
	if proven, err := strconv.ParseInt(os.Getenv(provenVariable), 10, 64); err == nil {
		f.peers.Recall(proven)
	}
	var pace catchup.Pace
	var complained time.Time
	stage := nodestatus.Joining
	for wait.Sleep(ctx, 500*time.Millisecond) {
		view := f.tip.Now().View
		if now := f.stage(); now != stage {
			stage = now
			f.Log.Info("The node's stage has changed", "stage", stage, "height", view.Height, "following_for", time.Since(f.started).Round(time.Millisecond).String())
		}
		var obstacle error
		switch pace.Advise(view, f.Genesis.InitialHeight) {
		case catchup.Refetch:
			obstacle = f.rejoin(ctx, view)
		case catchup.Replay:
			obstacle = f.skipByChangesets(ctx, view)
		case catchup.BlockSync:
			if !f.blocksTheChain() && !f.peers.Starved() {
				_ = os.Setenv(provenVariable, strconv.FormatInt(view.Proven, 10)) // it only saves asking again
				f.Recovery.Restart("far behind, and only a node that is starting can fetch blocks in bulk")
			}
		case catchup.CarryOn:
			if view.SteadilyLate > 0 {
				obstacle = fmt.Errorf("every block seems %s old when it comes: check this machine's clock, those of its rpc_servers, and the links to its peers", view.SteadilyLate.Round(time.Second))
			} else if view.Far && !view.Slow() && time.Since(f.started) > complainInterval {
				obstacle = errors.New("a round trip to the validators takes seconds, so blocks may be older than they seem: check the links to this node's peers, and theirs")
			}
		}
		if obstacle != nil && time.Since(complained) > complainInterval {
			complained = time.Now()
			f.Log.Error("Cannot catch up", "why", obstacle)
		}
	}
}

// rejoin has the node look for a newer state, since no peer has the next block. It keeps its own until it has found one.
func (f *follower) rejoin(ctx context.Context, view catchup.View) error {
	if view.Executing {
		return nil // It has the next block, and meanwhile hears only peers that take no part in consensus.
	}
	if err := history.RetentionOf(f.Home).Forbids(f.heldBlocks(), f.Genesis.InitialHeight, view.Proven); err != nil {
		return fmt.Errorf("no peer has block %d, and the node will wait for one that does: %w. "+
			"Add an archive node to persistent_peers; or, to skip to the tip, lower that setting and restart", view.Height+1, err)
	}
	if err := checkNoHaltBy(f.Home, view.Proven, time.Now()); err != nil {
		return fmt.Errorf("no peer has block %d, and %w. Add an archive node to persistent_peers; or, to skip to the tip, remove that setting and restart", view.Height+1, err)
	}
	if err := f.Data.CheckMovable(); err != nil {
		return fmt.Errorf("no peer has block %d, and %w", view.Height+1, err)
	}
	if f.arrival.skipFailed && time.Since(f.started) < rejoinRetry {
		return fmt.Errorf("no peer has block %d, and none gave a newer state: the node will look again", view.Height+1)
	}
	if err := f.anchorAhead(ctx); err != nil {
		return fmt.Errorf("no peer has block %d, and the node cannot yet fetch a newer state: %w", view.Height+1, err)
	}
	if f.cmt.BlockStore().Height() <= view.Height { // or it came after all
		f.Log.Error("The peers have pruned the next block: fetching the state again", "height", view.Height)
		if err := os.Setenv(skipVariable, byAnyMeans); err != nil {
			return err
		}
		f.Recovery.Restart("left behind")
	}
	return nil
}

// skipByChangesets has a node that is far behind apply changesets in place of blocks. That is only faster, so
// a node that keeps history goes on executing.
func (f *follower) skipByChangesets(ctx context.Context, view catchup.View) error {
	if !maySkip(f.Home, f.heldBlocks(), view.Proven) || f.app.Chunked == nil || len(f.announcer.Addresses()) == 0 {
		return nil
	}
	if f.arrival.skipFailed && time.Since(f.started) < skipRetry {
		return nil
	}
	if len(extension.Of(f.app.Snapshots)) > 0 && len(f.announcer.AddressesOf(f.Listed)) == 0 {
		return errors.New("the node is far behind, and will go on executing blocks: with changesets it would need the " +
			"application's snapshot extensions too, and no peer in persistent_peers is on the chunked store")
	}
	if err := f.anchorAhead(ctx); err != nil {
		return fmt.Errorf("the node is far behind, and cannot yet fetch changesets: %w", err)
	}
	if err := errors.Join(os.Setenv(skipVariable, byChangesets), os.Setenv(provenVariable, strconv.FormatInt(view.Proven, 10))); err != nil {
		return err
	}
	f.Recovery.Restart("far behind, and only a node that is starting can apply changesets")
	return nil
}

// reviveConsensus restarts a node whose consensus stopped at evidence of an attack on light clients, which
// the archive could not yet vouch for. Package evidence sees to any other. It waits for the archive first, or the restart would meet the same block no wiser.
func (f *follower) reviveConsensus(ctx context.Context) {
	stopped := make(chan struct{})
	go func() {
		f.env.ConsensusState.(*comet.Consensus).Wait()
		close(stopped)
	}()
	select {
	case <-ctx.Done():
		return
	case <-stopped:
	}
	f.Recovery.ConsensusStopped()
	if f.archive == nil || !f.archive.LackedHistory() {
		return
	}
	f.Log.Error("Consensus stopped at evidence that is older than the archive: the node will restart when that is filled in")
	// Its queue would fill, and block the connections on which the archive's answers come.
	if err := f.cmt.ConsensusReactor().Stop(); err != nil {
		f.Log.Error("Cannot stop the consensus reactor", "err", err)
	}
	for wait.Sleep(ctx, time.Second) {
		if extent := f.archive.Extent(); extent.BlocksComplete && extent.Executed >= f.tip.Last().Height {
			f.Recovery.Restart("the archive can now vouch for old evidence")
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
