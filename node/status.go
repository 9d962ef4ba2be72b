package node

import (
	"time"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/catchup"
)

// stallPatience is how long a node that starts on an old block, among peers that have no newer one, takes itself
// for cut off. After that it takes the chain for stalled, since a stalled chain's nodes must answer too.
const stallPatience = time.Minute

func (n *node) status() nodestatus.Status {
	fetched := n.fetched.Read()
	status := nodestatus.Status{Stage: nodestatus.Joining, StateBytesFetched: fetched.Held, StateBytesTotal: fetched.Total, StateBytesServed: n.swarm.Served()}
	if f := n.following.Load(); f != nil {
		status.Stage = f.stage()
		status.Height = f.app.progress().Height
		status.StateBytesServed += f.app.bytesServed.Load()
		status.MayLeave = f.mayLeave.Load()
		status.Signing = f.guard.Status()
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

func (f *follower) view() catchup.View {
	last := f.app.progress()
	view := catchup.View{
		Now:           time.Now(),
		Height:        last.Height,
		Reached:       f.reached,
		BlockTime:     last.Time,
		BlockInterval: f.comet.Consensus.TimeoutCommit,
		BlockSyncing:  f.cmt.ConsensusReactor().WaitSync(),
		Executing:     f.cmt.BlockStore().Height() > last.Height,
		JustStarted:   time.Since(f.started) < stallPatience && f.guard.Doubt() != nil,
	}
	view.LastLate = f.lateness.LastLate(view, f.cmt.BlockStore())
	return f.peers.Complete(view)
}
