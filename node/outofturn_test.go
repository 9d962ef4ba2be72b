package node_test

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/testing/knownbug"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// outOfTurn proposes nothing until three transactions wait, but for once the second without the first.
type outOfTurn struct {
	abci.Application
	done atomic.Bool
}

func (o *outOfTurn) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	res, err := o.Application.PrepareProposal(ctx, req)
	if err != nil {
		return nil, err
	}
	free := slices.DeleteFunc(slices.Clone(res.Txs), isPaid)
	switch paid := slices.DeleteFunc(slices.Clone(res.Txs), changeovertypes.IsHeartbeatTx); {
	case len(paid) >= 3:
	case len(paid) == 2 && !o.done.Load():
		res.Txs = slices.Concat(free, paid[1:])
	default:
		res.Txs = free
	}
	return res, nil
}

// FinalizeBlock counts only a proposal that was committed: on a busy machine a round may time out.
func (o *outOfTurn) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(req.Txs, isPaid) {
		o.done.Store(true)
	}
	return o.Application.FinalizeBlock(ctx, req)
}

func init() {
	daemons["out of turn"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return &outOfTurn{Application: app} }}
}

func TestAFailureIsNotReportedWhileThePaymentWaitsForAnotherBlock(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, second := nodes[0], cmttypes.Tx(larkspurtest.Payment(t, people, 1, 7, 1))
		validator.kind = "out of turn"
		start(validator)
		validator.leave(payment(t, 1))
		_, outcome := asking(t, func() (*coretypes.ResultBroadcastTxCommit, error) {
			res, _ := validator.BroadcastTxCommit(t.Context(), second) // on a busy machine it may time out
			return cmp.Or(res, &coretypes.ResultBroadcastTxCommit{}), nil
		})
		validator.leave(second)
		validator.await("speak of the failure", func() bool {
			res, err := validator.Tx(t.Context(), second.Hash(), false)
			require.Error(t, err, "%+v", res)
			return strings.HasSuffix(err.Error(), "may still take effect")
		})
		validator.leave(payment(t, 2))
		validator.awaitSaved(second)
		told := outcome()
		require.Zero(t, told.CheckTx.Code+told.TxResult.Code, "by broadcast_tx_commit")
	})
}

// It takes back what it held only once it has caught up. Until then it cannot know, either, that no later block has run it.
func TestAFailureIsNotReportedByANodeThatHasRestartedInAStall(t *testing.T) {
	onEveryKind(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, other, second := nodes[0], nodes[1], cmttypes.Tx(larkspurtest.Payment(t, people, 1, 7, 1))
		validator.kind = "out of turn"
		start(validator, other)
		other.awaitReady(2)
		other.leave(payment(t, 1))
		other.leave(second)
		other.await("run it out of turn", func() bool {
			_, err := other.Tx(t.Context(), second.Hash(), false)
			return err == nil || strings.Contains(err.Error(), "may still take effect")
		})
		validator.kill()
		other.kill()
		start(other)
		other.await("speak of the failure", func() bool {
			res, err := other.Tx(t.Context(), second.Hash(), false)
			require.Error(t, err, "%+v", res)
			return strings.HasSuffix(err.Error(), "may still take effect")
		})
	})
}

// The next header has a hash of these codes, so no node can serve others.
func TestBlockResultsHaveNoCodeForBytesThatRunLater(t *testing.T) {
	if knownbug.Open(t, "V26", "for bytes that have run since") {
		return
	}
	validator, second := newNetwork(t, 1, 0)[0], cmttypes.Tx(larkspurtest.Payment(t, people, 1, 7, 1))
	validator.kind = "out of turn"
	start(validator)
	validator.leave(payment(t, 1))
	validator.leave(second)
	validator.await("run it out of turn", func() bool {
		_, err := validator.Tx(t.Context(), second.Hash(), false)
		return err != nil && strings.Contains(err.Error(), "may still take effect")
	})
	validator.leave(payment(t, 2))
	for height := validator.awaitSaved(second); height > 0; height-- {
		results, err := validator.BlockResults(t.Context(), &height)
		require.NoError(t, err)
		for _, result := range results.TxsResults {
			require.NotEqual(t, sdkerrors.ErrWrongSequence.ABCICode(), result.Code, "block %d has a code for bytes that have run since", height)
		}
	}
}
