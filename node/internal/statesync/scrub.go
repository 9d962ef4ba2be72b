package statesync

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cometbft/cometbft/statesync"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/join"
)

// scrub looks for damage in data that nothing else reads. A node that is alone does not look: it could
// not replace its data, and would stop for what a stock node never notices.
func (k *Keeper) scrub(ctx context.Context) {
	for verified := k.arrival.verified; ; verified = false {
		k.withMender(ctx, func() {
			background.Chore(ctx, func(rest func()) {
				if k.App.Chunked != nil && !verified {
					_ = k.App.Chunked.Scrub(ctx, behindJoiners(ctx, k.Served, rest)) // it reports damage to onDamage
				}
				k.Data.Scrub(ctx, rest)
				k.App.ScrubSnapshots(ctx, rest)
			})
		})
		if !wait.Sleep(ctx, k.Settings.ScrubInterval) {
			return
		}
	}
}

// behindJoiners has a scrub also rest while the node is serving state. The two would share a small machine's cores and disk, and only one
// is awaited. That has a limit, since anyone may ask for state, and a scrub keeps a checkpoint from being pruned.
func behindJoiners(ctx context.Context, served func() int64, rest func()) func() {
	const pause, mostPauses, servingBytes = 10 * time.Second, 90, 1 << 20
	before, pauses := served(), 0
	return func() {
		for ; pauses < mostPauses && served()-before >= servingBytes; pauses++ {
			before = served()
			wait.Sleep(ctx, pause)
		}
		rest()
	}
}

// mendWhatRequestsMeet goes on with damage that only a client or a peer has read, for as long as nobody could mend it.
func (k *Keeper) mendWhatRequestsMeet(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case damage := <-k.Data.Met():
			if !datadir.Lasts(ctx, damage.Err) {
				continue
			}
			k.Log.Error("A request has failed on damaged data, which the node will mend once a peer can give it the chain", "why", damage)
			k.withMender(ctx, func() {
				if datadir.Lasts(ctx, damage.Err) {
					k.Data.Report(damage)
				}
			})
		}
	}
}

// withMender calls search once there is a peer that has come as far as the node is now, and that has a state or every block, as this binary could go on from.
func (k *Keeper) withMender(ctx context.Context, search func()) {
	if k.intent.Unmended && !wait.Sleep(ctx, skipRetry-time.Since(k.started)) {
		return
	}
	height, asked := max(1, k.Tip.Last().Height), time.Time{}
	noted, mayReplay := notedUpgrade(k.Home), checkReplayable(k.Home) == nil && !k.mustJoin()
	for ok := true; ok; ok = wait.Sleep(ctx, 100*time.Millisecond) {
		ask := time.Since(asked) > offerLife
		upgraded := max(noted, k.App.Upgraded.Load())
		for _, report := range k.Tip.Now().View.Peers {
			peer := k.Node.Switch().Peers().Get(report.Peer)
			switch {
			case peer == nil || report.Height < height:
			case mayReplay && max(report.Base, upgraded) <= k.Genesis.InitialHeight:
				search()
				return
			case len(k.Comet.StateSync.RPCServers) == 0 || k.extensions.CheckFetchable(k.Home) != nil: // so no state could be verified
			case !isUsable(report.Height-join.ProofBlocks, upgraded, report.Height):
			case offersUsable(peer, upgraded, report.Height), k.sharesSwarmWith(report.Peer):
				k.Data.Bearably(search)
				return
			case ask:
				asked = time.Now()
				peer.TrySend(p2p.Envelope{ChannelID: statesync.SnapshotChannel, Message: &syncproto.SnapshotsRequest{}})
			}
		}
	}
}

func (k *Keeper) sharesSwarmWith(id p2p.ID) bool {
	return k.App.Chunked != nil && len(k.Settings.SwarmPeers)+len(k.announcer.AddressesOf(func(peer p2p.ID) bool { return peer == id })) > 0
}
