package node

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cometbft/cometbft/statesync"

	"example.org/changeover/internal/wait"
)

// scrub looks for damage in data that nothing else reads. A node that is alone does not look: it could
// not replace its data, and would stop for what a stock node never notices.
func (f *follower) scrub(ctx context.Context) {
	for verified := f.arrival.verified; ; verified = false {
		if !f.awaitMender(ctx) {
			return
		}
		if f.app.Chunked != nil && !verified {
			_ = f.app.Chunked.DB().Scrub(ctx) // it reports damage to onDamage
		}
		f.Data.Scrub(ctx)
		f.app.ScrubSnapshots(ctx)
		if !wait.Sleep(ctx, f.Settings.ScrubInterval) {
			return
		}
	}
}

// mendWhatRequestsMeet goes on with damage that only a client or a peer has read, for as long as nobody could mend it.
func (f *follower) mendWhatRequestsMeet(ctx context.Context) {
	select {
	case <-ctx.Done():
	case damage := <-f.Data.Met():
		f.Log.Error("A request has failed on damaged data, which the node will mend once a peer can give it the chain", "why", damage)
		if f.awaitMender(ctx) {
			f.Data.Report(damage)
		}
	}
}

// awaitMender waits for a peer that has come as far as the node is now, and that has a state to give or every block to replay.
func (f *follower) awaitMender(ctx context.Context) bool {
	const askInterval = 5 * time.Second
	height, asked := max(1, f.tip.Last().Height), time.Time{}
	for ok := true; ok; ok = wait.Sleep(ctx, 100*time.Millisecond) {
		ask := time.Since(asked) > askInterval
		for _, report := range f.tip.Now().View.Peers {
			peer := f.cmt.Switch().Peers().Get(report.Peer)
			switch {
			case peer == nil || report.Height < height:
			case report.Base <= f.Genesis.InitialHeight:
				return true
			case len(f.Comet.StateSync.RPCServers) == 0: // so no state could be verified
			case peer.Get(offersSnapshots) != nil, f.sharesSwarmWith(report.Peer):
				return true
			case ask:
				asked = time.Now()
				peer.TrySend(p2p.Envelope{ChannelID: statesync.SnapshotChannel, Message: &syncproto.SnapshotsRequest{}})
			}
		}
	}
	return false
}

func (f *follower) sharesSwarmWith(id p2p.ID) bool {
	return f.app.Chunked != nil && len(f.Settings.SwarmPeers)+len(f.announcer.AddressesOf(func(peer p2p.ID) bool { return peer == id })) > 0
}
