package stranger

import (
	"math/rand/v2"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// claimAFarStep says that it is at a height that no validator has reached. One such message, to any node, once
// released the whole network's hold on the old set's last block.
func claimAFarStep(r *peerRaid) {
	heights := []int64{r.height() + 1, r.height() + 2, r.height() + 1000, 1 << 40}
	r.send(stateChannel, wrap(&consensusproto.NewRoundStep{Height: heights[rand.IntN(len(heights))], Step: 1}))
}
