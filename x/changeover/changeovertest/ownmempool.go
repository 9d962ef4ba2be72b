package changeovertest

import (
	"bytes"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// mempoolPatience is how long a mempool that works in the background may take to get a transaction ready for a block.
const mempoolPatience = 20 * time.Second

// prepare asks for a proposal. A mempool that hears of blocks by events works in the background, so it is asked until it has all.
func (c *chain) prepare(offer abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	wanted := offer.Txs
	for deadline := time.Now().Add(mempoolPatience); ; time.Sleep(5 * time.Millisecond) {
		offer.Txs = slices.Clone(wanted)
		proposal, err := c.app.PrepareProposal(&offer)
		leftOut := func(tx []byte) bool {
			return !slices.ContainsFunc(proposal.Txs, func(proposed []byte) bool { return bytes.Equal(proposed, tx) })
		}
		if err != nil || !c.mempoolListens || !slices.ContainsFunc(wanted, leftOut) || time.Now().After(deadline) {
			return proposal, err
		}
	}
}

// announce tells such a mempool of the last block.
func (c *chain) announce() error {
	header := cmttypes.Header{ChainID: c.chainID, Height: c.height, Time: timeOf(c.height)}
	return c.events.PublishEventNewBlockHeader(cmttypes.EventDataNewBlockHeader{Header: header})
}
