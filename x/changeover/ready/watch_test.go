package ready

import (
	"errors"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAWatchSaysWhyTheChainDoesNotCountAValidator(t *testing.T) {
	var w Watch
	awaited, ours := types.QueryValidatorStatusResponse{Awaited: true}, []byte("heartbeat")
	require.Zero(t, w.Note(1, types.QueryValidatorStatusResponse{}, nil), "the chain is counting nobody")
	require.Equal(t, Verdict{Why: "its key is not in the planned set"}, w.Note(2, types.QueryValidatorStatusResponse{Unplanned: true}, nil))

	require.Equal(t, Verdict{Missing: true, Why: "it sends no heartbeat: the signer is down"}, w.Note(3, awaited, errors.New("the signer is down")))
	w.Sent(ours)
	require.Equal(t, Verdict{Missing: true, Why: "its heartbeat is on its way"}, w.Note(50, awaited, nil))
	w.Executed([][]byte{[]byte("another's")}, []*abci.ExecTxResult{{Code: 5}})
	require.Contains(t, w.Note(50+overdueBlocks, awaited, nil).Why, "none reaches a block")

	w.Executed([][]byte{ours}, []*abci.ExecTxResult{{Code: 13, Log: "insufficient fee"}})
	failed := w.Note(61, awaited, nil)
	require.True(t, failed.Overdue)
	require.Contains(t, failed.Why, "code 13: insufficient fee")

	require.Zero(t, w.Note(62, types.QueryValidatorStatusResponse{Awaited: true, Counted: true}, nil))
}
