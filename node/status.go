package node

import (
	"time"

	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/seam"
)

func (n *node) status() nodestatus.Status {
	fetched := n.fetched.Read()
	status := nodestatus.Status{Stage: nodestatus.Joining, StateBytesFetched: fetched.Held, StateBytesTotal: fetched.Total, StateBytesServed: n.swarm.Served()}
	if f := n.following.Load(); f != nil {
		status.Stage = f.stage()
		status.Height = f.app.progress().Height
		status.StateBytesServed += f.app.bytesServed.Load()
		status.MayLeave = f.mayLeave.Load()
		status.Signing = f.guard.StatusAtOnce()
		count := f.app.heartbeats.Verdict()
		if status.Uncounted = count.Why; count.Missing && status.Stage == nodestatus.Ready {
			status.Stage = nodestatus.Uncounted
		}
	}
	return status
}

// stage is how far the node is by its own account.
func (f *follower) stage() nodestatus.Stage {
	// Before the first block, no quorum has signed for any state.
	if !f.caughtUp() || f.app.progress().Height == 0 {
		return nodestatus.CatchingUp
	}
	if f.archive != nil && !f.archive.Complete() {
		return nodestatus.FillingArchive
	}
	return nodestatus.Ready
}

// caughtUp is judged afresh for each caller, so that the first request after a
// pause is not answered on what was true before it.
func (f *follower) caughtUp() bool {
	return f.tracker.CaughtUp(f.view())
}

// follows is less than caughtUp, and stays true in a stall.
func (f *follower) follows() bool { return f.tracker.Following(f.view()) }

func (f *follower) view() catchup.View {
	last := f.app.progress()
	view := catchup.View{
		Now:           time.Now(),
		Self:          f.env.PubKey.Address(),
		Height:        last.Height,
		Reached:       f.reached,
		BlockInterval: f.comet.Consensus.TimeoutCommit,
		Idles:         f.comet.Consensus.WaitForTxs(),
		BlockSyncing:  f.cmt.ConsensusReactor().WaitSync(),
		Executing:     f.cmt.BlockStore().Height() > last.Height,
	}
	view = f.clock.Complete(f.peers.Complete(view), func() (catchup.Arrival, bool) { return f.arrivalOf(last) })
	view.Undecided = f.guard.Undecided(max(last.Height+1, f.genesis.InitialHeight), catchup.BlockSlack, view.Lead)
	return view
}

// isNeededBy reports whether a set has no quorum without this node's key.
func (f *follower) isNeededBy(set *cmttypes.ValidatorSet) bool {
	_, self := set.GetByAddress(f.env.PubKey.Address())
	return self != nil && 3*self.VotingPower >= set.TotalVotingPower()
}

// arrivalOf dates a block by its own commit, as the next block will be. Its own time is that of its parent's.
func (f *follower) arrivalOf(block seam.Block) (catchup.Arrival, bool) {
	if block.Committed.IsZero() {
		return catchup.Arrival{}, false
	}
	commit := f.cmt.BlockStore().LoadSeenCommit(block.Height)
	state, err := f.env.StateStore.Load()
	if commit == nil || err != nil || state.LastBlockHeight > block.Height {
		return catchup.Arrival{}, false
	}
	signers := state.LastValidators
	if state.LastBlockHeight < block.Height { // CometBFT saves its state after the application has
		signers = state.Validators
	}
	decided, err := sm.MedianTime(commit, signers)
	return catchup.Arrival{Proposed: block.Time, Decided: decided, Committed: block.Committed, Needed: f.isNeededBy(signers)}, err == nil
}
