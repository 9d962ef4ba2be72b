package daemon

import (
	"context"
	"errors"
	"testing"
	"time"

	"cosmossdk.io/log"
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/evidence"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	servercmtlog "github.com/cosmos/cosmos-sdk/server/log"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

type flakyNode struct {
	down bool
	sent []cmttypes.Tx
}

func (n *flakyNode) BroadcastTxSync(_ context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	if n.down {
		return nil, errors.New("mempool is full")
	}
	n.sent = append(n.sent, tx)
	return &coretypes.ResultBroadcastTx{}, nil
}

func TestEvidenceThatThePoolHasNoHeaderForIsReportedOnce(t *testing.T) {
	var votes doubleVotes
	pool, err := evidence.NewPool(dbm.NewMemDB(), sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{}), store.NewBlockStore(dbm.NewMemDB()))
	require.NoError(t, err)
	pool.SetLogger(servercmtlog.CometLoggerWrapper{Logger: votes.overhear(log.NewNopLogger())}.With("module", "evidence")) // as the SDK and CometBFT do
	piece, err := cmttypes.NewMockDuplicateVoteEvidence(5, time.Now(), "chain")
	require.NoError(t, err)
	for piece.VoteA.ValidatorIndex = 0; piece.VoteA.ValidatorIndex < 1000; piece.VoteA.ValidatorIndex++ {
		require.ErrorContains(t, pool.AddEvidence(piece), "don't have header")
	}

	node := &flakyNode{down: true}
	for range 3 {
		votes.report(t.Context(), node, votes.take(), log.NewNopLogger())
		node.down = false
	}
	report, err := types.NewMsgDoubleVote(piece)
	require.NoError(t, err)
	require.NoError(t, report.ValidateBasic())
	tx, err := types.FreeTx(report)
	require.NoError(t, err)
	require.Equal(t, []cmttypes.Tx{tx}, node.sent)
}
