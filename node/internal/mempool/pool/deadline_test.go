package pool

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/mempool/turns"
)

// One that has expired keeps its sequence, so the next would get a failure's code in this block, and run in a later one.
func TestAProposalLeavesOutWhatHasExpiredAndAllThatFollowsIt(t *testing.T) {
	soon := time.Now().Add(time.Minute)
	for _, deadline := range []func(*txtypes.TxBody, *txtypes.AuthInfo){
		func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 2 },
		func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutTimestamp = &soon },
	} {
		c, app := newWrapped(t, larkspur.Plain)
		c.submit(larkspurtest.Edited(t, people, 1, pay(t, 1, 0), deadline), pay(t, 1, 1), pay(t, 2, 0))
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 3, Time: soon.Add(1), MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		require.Equal(t, [][]byte{pay(t, 2, 0)}, proposal.Txs)
	}
}

func TestWithoutRechecksWhatNoBlockCanTakeStillFreesItsAccount(t *testing.T) {
	c := newChain(t, testLimits)
	c.TakeTurns(turns.NewApp(), c.app.TxConfig.TxDecoder(), false)
	expiring := larkspurtest.Edited(t, people, 3, pay(t, 3, 0), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 2 })
	c.submit(expiring, spendAll(t), pay(t, 1, 1))
	c.commit(spendAll(t))
	for range passedOver {
		c.commit()
	}
	require.Empty(t, c.Txs())
}
