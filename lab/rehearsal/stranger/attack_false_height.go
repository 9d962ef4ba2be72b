package stranger

import (
	"time"

	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// claimAFarHeight tells block sync that it has a million blocks, and sends none. Strangers that outnumbered
// a validator's other peers once had it restart into block sync, and kept it there.
func claimAFarHeight(r *peerRaid) {
	status := blocksyncproto.StatusResponse{Base: 1, Height: 1_000_000}
	r.claim(status)
	r.every(time.Second, func() { r.send(blockSyncChannel, wrap(&status)) })
}
