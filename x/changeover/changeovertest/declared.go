package changeovertest

import (
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"

	"example.org/changeover/x/changeover/types"
)

// checkDeclared asks the handler that the application had before Load, which the wiring cannot see. It finds one that adds transactions of its own.
func (c *chain) checkDeclared(offer abci.RequestPrepareProposal, proposal *abci.ResponsePrepareProposal) error {
	if c.parts.Before == nil || c.height == 0 || slices.ContainsFunc(offer.Txs, types.IsHeartbeatTx) {
		return nil
	}
	own, err := c.parts.Before.PrepareProposal(&offer)
	if err == nil && len(own.Txs) > len(proposal.Txs) {
		err = errors.New("the application has set a PrepareProposal handler of its own, and Load has replaced it: " +
			"give it as Config.Handlers.PrepareProposal, and its ProcessProposal likewise")
	}
	return err
}

// checkJudgeDeclared likewise finds a handler that rejects a proposal of junk. With a mempool, the SDK's own does that too.
func (c *chain) checkJudgeDeclared(block *abci.RequestFinalizeBlock) error {
	if _, none := c.parts.Mempool.(mempool.NoOpMempool); c.parts.Before == nil || !none || block.Height != 3 {
		return nil
	}
	junk := abci.RequestProcessProposal{
		Height: block.Height, Time: block.Time, Txs: [][]byte{[]byte("junk")}, Hash: []byte("junk"),
		ProposerAddress: block.ProposerAddress, NextValidatorsHash: block.NextValidatorsHash, ProposedLastCommit: block.DecidedLastCommit,
	}
	if own, err := c.parts.Before.ProcessProposal(&junk); err != nil || own.IsAccepted() {
		return err
	}
	verdict, err := c.app.ProcessProposal(&junk)
	if err == nil && verdict.IsAccepted() {
		err = errors.New("the application has set a ProcessProposal handler of its own, and Load has replaced it: give it as Config.Handlers.ProcessProposal")
	}
	return err
}
