package stranger

import (
	"time"

	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
)

// offerFalseSnapshots tempts a joining node with the newest snapshot of all, and never sends a chunk. It
// also poses as one that is restoring a snapshot, so that the node keeps the blocks after it.
func offerFalseSnapshots(r *peerRaid) {
	const sdkFormat = 3
	r.every(time.Second, func() {
		height := uint64(r.campaign.scout.latest.Load().height)
		r.send(snapshotChannel, wrap(&syncproto.SnapshotsResponse{
			Height: max(3, height) - 2, Format: sdkFormat, Chunks: 1, Hash: noise(32), Metadata: fields{}.bytes(1, noise(32)),
		}))
		r.send(snapshotChannel, wrap(&syncproto.SnapshotsRequest{}))
		r.send(chunkChannel, wrap(&syncproto.ChunkRequest{Height: 1, Format: sdkFormat}))
	})
}
