package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/copies"
)

// codeFor sends until the node gives a code, or says that it has the transaction, which counts as 0.
func (p *process) codeFor(tx cmttypes.Tx) (code uint32) {
	p.await("answer a broadcast", func() bool {
		res, err := p.BroadcastTxSync(p.t.Context(), tx)
		if err != nil {
			return strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
		}
		code = res.Code
		return true
	})
	return code
}

func (p *process) codeByGRPC(tx cmttypes.Tx, mode txtypes.BroadcastMode) (code uint32) {
	service := txService(p.t, p)
	p.await("answer a broadcast by gRPC", func() bool {
		res, err := service.BroadcastTx(p.t.Context(), &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: mode})
		if err == nil {
			code = res.TxResponse.Code
		}
		return err == nil
	})
	return code
}

func TestBytesThatWereSavedGetNoCodeWhenTheyAreSentAgain(t *testing.T) {
	onEveryKind(t, 1, 1, func(t *testing.T, nodes []*process) {
		entry, saved, waiting := nodes[1], payment(t, 1), payment(t, 2)
		start(nodes...)
		entry.submit(saved)
		entry.awaitSaved(saved)
		entry.kill()
		start(entry)
		require.Zero(t, entry.codeFor(saved))
		require.Zero(t, entry.codeByGRPC(saved, txtypes.BroadcastMode_BROADCAST_MODE_SYNC))
		require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), entry.codeFor(larkspurtest.Payment(t, people, 1, 7, 0)), "other bytes do")

		entry.leave(waiting)
		require.Zero(t, entry.codeByGRPC(waiting, txtypes.BroadcastMode_BROADCAST_MODE_ASYNC))
	})
}

// A wallet that is told so would pay again in parts, and the SDK's client makes a code of those words.
func TestBytesThatWereSavedAreNotCalledTooLargeOnceTheLimitHasFallen(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, saved := nodes[0], payment(t, 1)
		start(validator)
		validator.submit(saved)
		validator.awaitSaved(saved)
		validator.stop()
		validator.config.Mempool.MaxTxBytes = len(saved) / 2
		start(validator)
		validator.await("refuse other bytes", func() bool {
			_, err := validator.BroadcastTxSync(t.Context(), payment(t, 2))
			return err != nil && strings.Contains(err.Error(), "too large")
		})
		for _, send := range []func(context.Context, cmttypes.Tx) (*coretypes.ResultBroadcastTx, error){validator.BroadcastTxSync, validator.BroadcastTxAsync} {
			validator.await("answer", func() bool {
				res, err := send(t.Context(), saved)
				if err == nil {
					require.Zero(t, res.Code)
					return true
				}
				require.NotContains(t, err.Error(), "too large")
				return strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
			})
		}
	})
}

func TestBytesThatWereSavedAreNotToldThatTheMempoolIsFull(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, saved := nodes[0], payment(t, 1)
		start(validator)
		validator.submit(saved)
		validator.awaitSaved(saved)
		validator.stop()
		validator.kind, validator.config.Mempool.Size = "out of turn", 1
		start(validator)
		validator.leave(payment(t, 2))
		validator.await("refuse other bytes", func() bool {
			_, err := validator.BroadcastTxAsync(t.Context(), payment(t, 3))
			require.Nil(t, client.CheckCometError(err, payment(t, 3)), "the SDK's client would make a code of it")
			return err != nil && strings.Contains(err.Error(), "no room")
		})
		validator.await("answer", func() bool {
			res, err := validator.BroadcastTxAsync(t.Context(), saved)
			require.NotContains(t, fmt.Sprint(err), "no room")
			return err == nil && res.Code == 0
		})
		validator.await("answer a batch", func() bool {
			answers := validator.broadcastBatch(payment(t, 3), saved)
			require.NotContains(t, string(answers[1]), "no room")
			return !strings.Contains(string(answers[1]), "catching up")
		})
	})
}

// A block that it has not seen may have saved the bytes.
func TestANodeThatIsCutOffDoesNotSayThatItsMempoolIsFull(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, other := nodes[0], nodes[1]
	standard(other)
	other.config.Mempool.Size, other.config.Mempool.Broadcast = 1, false
	start(validator, other)
	other.awaitReady(2)
	other.leave(payment(t, 1))
	validator.kill()
	other.await("know that it is cut off", func() bool {
		_, err := other.ABCIQuery(t.Context(), "/cosmos.bank.v1beta1.Query/Params", nil)
		return strings.Contains(fmt.Sprint(err), "catching up")
	})
	_, err := other.BroadcastTxSync(t.Context(), payment(t, 2))
	require.ErrorContains(t, err, "catching up")
	require.Nil(t, client.CheckCometError(err, payment(t, 2)))
	for _, answer := range other.broadcastBatch(payment(t, 2), payment(t, 3)) {
		require.Contains(t, string(answer), "catching up")
	}
}

func (p *process) broadcastBatch(txs ...cmttypes.Tx) (answers []json.RawMessage) {
	var calls []any
	for i, tx := range txs {
		calls = append(calls, map[string]any{"jsonrpc": "2.0", "id": i, "method": "broadcast_tx_sync", "params": map[string]any{"tx": tx}})
	}
	body, err := json.Marshal(calls)
	require.NoError(p.t, err)
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodPost, strings.Replace(p.Remote(), "tcp:", "http:", 1), bytes.NewReader(body))
	require.NoError(p.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(p.t, err)
	defer response.Body.Close()
	require.NoError(p.t, json.NewDecoder(response.Body).Decode(&answers))
	require.Len(p.t, answers, len(txs))
	return answers
}

func TestANodeWithNoIndexGivesNoCodeToBytesThatWereSaved(t *testing.T) {
	validator, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	validator.config.TxIndex.Indexer = "null"
	start(validator)
	validator.submit(tx) // which returns with the block
	validator.stop()
	start(validator)
	validator.submit(payment(t, 2))
	validator.awaitCannotTell(tx)
}

func (p *process) awaitCannotTell(tx cmttypes.Tx) {
	p.await("say that it cannot tell", func() bool {
		res, err := p.BroadcastTxSync(p.t.Context(), tx)
		require.Error(p.t, err, "%+v", res)
		return strings.Contains(err.Error(), "may have been saved")
	})
}

func TestANodeThatLacksOldBlocksGivesACodeOnlyIfOtherBytesUsedTheSequence(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, old, recent := nodes[0], payment(t, 1), payment(t, 2)
		start(validator)
		validator.submit(old)
		validator.awaitSaved(old)
		restartFromExport(validator)
		validator.submit(recent)
		validator.awaitSaved(recent)
		validator.awaitCannotTell(old)
		require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), validator.codeFor(larkspurtest.Payment(t, people, 2, 7, 0)))
	})
}

// The copy has an empty body before the true one, which the SDK's decoder passes over. Only a stock node takes that from a client.
func TestAPaymentGetsNoCodeBecauseOfItsCopy(t *testing.T) {
	onEveryKind(t, 2, 1, func(t *testing.T, nodes []*process) {
		entry, proposer, sentry, original := nodes[0], nodes[1], nodes[2], payment(t, 1)
		copied := append(cmttypes.Tx{0x0a, 0}, original...)
		awaitWordOfTheCopy := func(p *process) {
			p.await("speak of the copy", func() bool {
				res, err := p.BroadcastTxSync(t.Context(), original)
				require.Error(t, err, "%+v", res)
				return strings.Contains(err.Error(), copies.ErrCopied.Error())
			})
		}
		standard(proposer)
		sentry.kind = stockDaemon
		start(nodes...)
		sentry.submit(copied)
		entry.awaitSaved(copied)
		awaitWordOfTheCopy(proposer)
		entry.stop()
		start(entry)
		awaitWordOfTheCopy(entry)
		require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), entry.codeFor(larkspurtest.Payment(t, people, 1, 7, 0)), "other bytes do")
	})
}
