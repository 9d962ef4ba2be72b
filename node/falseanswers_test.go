package node_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// A stock validator confirms a block only by the next, which never comes here.
func TestACommittedPaymentIsNotDeniedWhileItsBlockIsUnconfirmed(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	validator.kind = stockDaemon
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 2 * time.Second
	}
	start(nodes...)
	entry.awaitReady(2)
	var tx cmttypes.Tx
	for account := uint64(1); ; account++ { // until the pause comes before the next block
		tx = payment(t, account)
		validator.submit(tx)
		height := validator.awaitSaved(tx)
		entry.await("execute the block", func() bool { return entry.status().Height >= height })
		if validator.signal(syscall.SIGSTOP); entry.status().Height == height {
			break
		}
		validator.signal(syscall.SIGCONT)
	}
	_, err := entry.Tx(t.Context(), tx.Hash(), false)
	require.NotContains(t, fmt.Sprint(err), "not found")
	_, err = txService(t, entry).GetTx(t.Context(), &txtypes.GetTxRequest{Hash: fmt.Sprintf("%X", tx.Hash())})
	require.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(err))
}

func TestCodeZeroWaitsForTheBlockThatConfirmsIt(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry, tx := nodes[0], nodes[1], payment(t, 1)
	validator.kind = stockDaemon
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 12 * time.Second
	}
	start(nodes...)
	entry.awaitReady(2)
	require.Zero(t, entry.codeFor(tx))
	_, err := entry.Tx(t.Context(), tx.Hash(), false)
	require.NoError(t, err)
}

// It fails in the ante handler, and so leaves no event by which to find it.
func TestBytesGetACodeIfARivalThatFailedHasUsedTheirSequence(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	stockMempool(validator)
	validator.kind = "lax"
	start(validator)
	validator.submit(payment(t, 2))
	validator.awaitSaved(payment(t, 2))
	fee := sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, people.Balance+1))
	unpaid := cmttypes.Tx(larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), 0, fee, banktypes.NewMsgSend(people.Address(1), people.Address(0), fee)))
	validator.submit(unpaid)
	require.Equal(t, sdkerrors.ErrInsufficientFunds.ABCICode(), validator.awaitResult(unpaid).TxResult.Code)

	validator.stop()
	validator.kind = "honest"
	start(validator)
	require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), validator.codeFor(payment(t, 1)))
}

func TestASearchByAKeyThatWasNotIndexedFailsAndSaysSo(t *testing.T) {
	validator, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	search := func(query string) (int, error) {
		found, err := validator.TxSearch(t.Context(), query, false, nil, nil, "")
		if err != nil {
			return 0, err
		}
		return found.TotalCount, nil
	}
	bySender := fmt.Sprintf("message.sender='%s'", people.Address(1))
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("index-events = ['tx.acc_seq', 'tx.signature']\n"), 0o600))
	start(validator)
	validator.submit(tx)
	height := validator.awaitSaved(tx)
	_, err := search(bySender)
	require.ErrorContains(t, err, "does not index message.sender")
	count, err := search(fmt.Sprintf("tx.acc_seq='%s/0' AND tx.height>=1", people.Address(1)))
	require.NoError(t, err)
	require.Equal(t, 1, count)

	validator.stop()
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("index-events = []\n"), 0o600))
	start(validator)
	validator.awaitReady(height + 2)
	_, err = search(fmt.Sprint(bySender, " AND tx.height<=", height))
	require.ErrorContains(t, err, fmt.Sprintf("did not index message.sender in block %d,", height), "the setting has been cleared since")
	last := validator.lastWithAnUnindexedSender() // the validator's claim to its lease may have come after the payment
	_, err = search(bySender)
	require.ErrorContains(t, err, fmt.Sprintf("did not index message.sender in block %d,", last))
	count, err = search(fmt.Sprint(bySender, " AND tx.height>", last))
	require.NoError(t, err)
	require.Zero(t, count)
}

func (p *process) lastWithAnUnindexedSender() (height int64) {
	for height = p.status().Height; height > 0; height-- {
		for _, result := range must(p.BlockResults(p.t.Context(), &height)).TxsResults {
			for _, event := range result.Events {
				for _, a := range event.Attributes {
					if event.Type == sdk.EventTypeMessage && a.Key == sdk.AttributeKeySender && !a.Index {
						return height
					}
				}
			}
		}
	}
	return 0
}
