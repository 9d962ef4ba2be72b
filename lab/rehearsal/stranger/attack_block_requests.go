package stranger

import (
	"math/rand/v2"
	"time"

	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// askForBlocks has the node read and send blocks that nobody needs.
func askForBlocks(r *peerRaid) {
	r.every(time.Second, func() {
		r.send(blockSyncChannel, wrap(&blocksyncproto.BlockRequest{Height: 1 + rand.Int64N(r.height())}))
		r.send(blockSyncChannel, wrap(&blocksyncproto.StatusRequest{}))
	})
}
