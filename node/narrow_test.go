package node_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/standard/nodehooks"
)

const burstTxs = 400

// narrow proposes nothing until a whole burst waits, and loses every round that has much more than one part of a block.
type narrow struct {
	abci.Application
	burst atomic.Bool
}

func (n *narrow) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	res, err := n.Application.PrepareProposal(ctx, req)
	if err == nil && len(res.Txs) < burstTxs && !n.burst.Load() {
		return &abci.ResponsePrepareProposal{Txs: slices.DeleteFunc(slices.Clone(res.Txs), isPaid)}, nil
	}
	n.burst.Store(true)
	return res, err
}

func (n *narrow) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if len(slices.Concat(req.Txs...)) > int(cmttypes.BlockPartSizeBytes)*9/8 {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return n.Application.ProcessProposal(ctx, req)
}

func init() {
	daemons["narrow"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return &narrow{Application: app} }}
}

func TestRoundsThatConsensusLosesMakeProposalsSmaller(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.kind = "narrow"
		start(validator)
		var last cmttypes.Tx
		for sequence := range uint64(burstTxs) {
			last = larkspurtest.Payment(t, people, 1, 0, sequence)
			validator.leave(last)
		}
		validator.awaitSaved(last)
	})
}
