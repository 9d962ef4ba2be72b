package node

import (
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/metrics"
)

func (n *node) status() nodestatus.Status {
	fetched := n.sync.Fetched()
	status := nodestatus.Status{Stage: nodestatus.Joining, StateBytesFetched: fetched.Held, StateBytesTotal: fetched.Total, StateBytesServed: n.sync.Served()}
	if f := n.following.Load(); f != nil {
		status.Stage = f.stage()
		now := f.tip.Now()
		status.Vouched, status.Height, status.Stalled = now.Vouched, now.Height, now.Stalled() && now.Late
		status.StateBytesServed += f.app.BytesServed.Load()
		status.AnyOrder = f.mempool.TakesAnyOrder()
		status.MayLeave = f.readiness.MayLeave()
		status.Signing = f.guard.StatusAtOnce()
		count := f.app.Heartbeats.Verdict()
		if status.Uncounted = count.Why; count.Missing && status.Stage == nodestatus.Ready {
			status.Stage = nodestatus.Uncounted
		}
	}
	return status
}

func (f *follower) stage() nodestatus.Stage {
	return api.Stage(f.tip.Now(), f.archive == nil || f.archive.Complete())
}

func (n *node) view() *metrics.View {
	f := n.following.Load()
	if f == nil {
		return nil
	}
	return &metrics.View{Last: f.tip.Last(), Query: f.ownQueries(), Self: f.env.PubKey.Address().Bytes(), LostRounds: f.lostRounds}
}
