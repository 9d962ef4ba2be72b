package stranger

import (
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// A view is what each end of a connection has said of its place in the chain.
type view struct {
	step    consensusproto.NewRoundStep   // the node's
	claimed blocksyncproto.StatusResponse // the stranger's
}

// keepView follows the node's steps, and answers its questions about our height: it hangs up on a silent peer.
func (c *connection) keepView() {
	c.listen(stateChannel, func(bytes []byte) {
		var message consensusproto.Message
		if message.Unmarshal(bytes) == nil && message.GetNewRoundStep() != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.view.step = *message.GetNewRoundStep()
		}
	})
	c.listen(blockSyncChannel, func(bytes []byte) {
		var message blocksyncproto.Message
		if message.Unmarshal(bytes) == nil && message.GetStatusRequest() != nil {
			claimed := c.currentView().claimed
			c.post(parcel{channel: blockSyncChannel, message: wrap(&claimed)})
		}
	})
}

func (c *connection) currentView() view {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view
}

// height is the one that the node is deciding, or 1 if it has not said.
func (c *connection) height() int64 { return max(1, c.currentView().step.Height) }

func (c *connection) claim(status blocksyncproto.StatusResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.view.claimed = status
}
