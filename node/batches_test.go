package node_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/testing/knownbug"
)

func coins(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, amount)) }

func sendForFee(t *testing.T, from, to, sequence uint64, amount, fee int64) cmttypes.Tx {
	return larkspurtest.SignedTx(t, people.Key(from), population.AccountNumber(from), sequence, coins(fee),
		banktypes.NewMsgSend(people.Address(from), people.Address(to), coins(amount)))
}

// jointPayment is an account's first, whose fee another pays.
func jointPayment(t *testing.T, from, payer, payersSequence uint64) cmttypes.Tx {
	var joint, second txtypes.Tx
	require.NoError(t, joint.Unmarshal(sendForFee(t, from, 0, 0, 1, 10)))
	require.NoError(t, second.Unmarshal(sendForFee(t, payer, 0, payersSequence, 1, 10)))
	joint.AuthInfo.Fee.Payer = people.Address(payer).String()
	joint.AuthInfo.SignerInfos = append(joint.AuthInfo.SignerInfos, second.AuthInfo.SignerInfos...)
	cdc := larkspur.Encoding().Codec
	raw := txtypes.TxRaw{BodyBytes: cdc.MustMarshal(joint.Body), AuthInfoBytes: cdc.MustMarshal(joint.AuthInfo)}
	for _, signer := range []uint64{from, payer} {
		signature, err := people.Key(signer).Sign(cdc.MustMarshal(&txtypes.SignDoc{
			BodyBytes: raw.BodyBytes, AuthInfoBytes: raw.AuthInfoBytes, ChainId: larkspurtest.ChainID, AccountNumber: population.AccountNumber(signer),
		}))
		require.NoError(t, err)
		raw.Signatures = append(raw.Signatures, signature)
	}
	return cdc.MustMarshal(&raw)
}

// refusedIn sends a batch, and returns the places of the calls that got an error.
func (p *process) refusedIn(txs ...cmttypes.Tx) (places []int) {
	for i, answer := range p.broadcastBatch(txs...) {
		if bytes.Contains(answer, []byte(`"error"`)) {
			require.Contains(p.t, string(answer), "has not kept the transaction")
			places = append(places, i)
		}
	}
	return places
}

func TestABatchThatListsASecondSignersPredecessorLastIsTakenWhenSentAgain(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 3))
	txs := cmttypes.Txs{jointPayment(t, 1, 2, 1), payment(t, 2)}
	require.Equal(t, []int{0}, validator.refusedIn(txs...))
	require.Empty(t, validator.refusedIn(txs...))
	validator.awaitAllSaved(txs)
}

// Each would otherwise wait for the block of the one before.
func TestTheCallsOfABatchOrASocketShareOneWait(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		const count = 10 // the default max_request_batch_size
		validator := nodes[0]
		validator.config.Consensus.TimeoutCommit = time.Second
		start(validator)
		validator.submit(payment(t, 90))
		var batched, bySocket [][]byte
		batch := validator.NewBatch()
		for sequence := range uint64(count) {
			batched, bySocket = append(batched, sendForFee(t, 1, 0, sequence, 1, 10)), append(bySocket, sendForFee(t, 2, 0, sequence, 1, 10))
			must(batch.BroadcastTxSync(t.Context(), batched[sequence]))
		}
		for i, answer := range must(batch.Send(t.Context())) {
			result, ok := answer.(*coretypes.ResultBroadcastTx)
			require.True(t, ok, "call %d: %v", i, answer)
			require.Zero(t, result.Code)
			require.EqualValues(t, cmttypes.Tx(batched[i]).Hash(), result.Hash)
		}
		require.Equal(t, make([]string, count), validator.errorsBySocket(bySocket...))
		for _, txs := range [][][]byte{batched, bySocket} {
			blocks := map[int64]bool{}
			for _, tx := range txs {
				blocks[validator.awaitSaved(tx)] = true
			}
			require.Less(t, len(blocks), count/2)
		}
	})
}

// A node that sorted the batch would have to guess which payment funds which.
func TestABatchOutOfOrderIsRefusedInPartAsByCometBFTsMempool(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, half := nodes[0], people.Balance/2
		start(validator)
		validator.submit(payment(t, 90))
		spending := sendForFee(t, 4, 0, 0, people.Balance*5/4, 10)
		require.Equal(t, []int{0, 3}, validator.refusedIn(
			sendForFee(t, 1, 2, 1, half, 10), sendForFee(t, 2, 0, 0, 1, 10), sendForFee(t, 1, 0, 0, 1, 10),
			sendForFee(t, 4, 0, 1, 1, 10), sendForFee(t, 3, 4, 0, half, 10), spending,
		))
		validator.requireFunded(spending)
	})
}

func TestAProposalInABatchRunsAfterThePaymentThatFundsItsDeposit(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.config.Consensus.TimeoutCommit = 3 * time.Second // so that no block comes between the two
	start(validator)
	validator.submit(payment(t, 90))
	validator.awaitSaved(payment(t, 90))
	proposal := larkspurtest.Tx(t, people, 2, 0, must(govv1.NewMsgSubmitProposal(
		nil, coins(people.Balance*5/4), people.Address(2).String(), "A text", "A proposal", "A proposal", false)))
	validator.broadcastBatch(sendForFee(t, 1, 2, 0, people.Balance/2, 10), proposal)
	validator.requireFunded(proposal)
}

func (p *process) requireFunded(spending cmttypes.Tx) {
	p.await("run the payment", func() bool {
		found, err := p.Tx(p.t.Context(), spending.Hash(), false)
		if err == nil {
			require.Zero(p.t, found.TxResult.Code, "it overtook its funding: %s", found.TxResult.Log)
		}
		return err == nil
	})
}

func TestAPredecessorThatIsListedLastStaysAfterItsFunding(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 3))
	spending := sendForFee(t, 1, 0, 0, people.Balance*5/4, 10)
	validator.broadcastBatch(sendForFee(t, 1, 0, 1, 1, 10), sendForFee(t, 2, 1, 0, people.Balance/2, 10), spending)
	validator.requireFunded(spending)
}

// CometBFT's mempool refuses the first of each batch, and runs the rest as they were sent.
func TestWhatIsInTurnKeepsItsOrderInABatchThatHasAGap(t *testing.T) {
	behindBothMempools(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, half := nodes[0], coins(people.Balance/2)
		start(validator)
		validator.submit(payment(t, 90))
		spend := func(from uint64) cmttypes.Tx { return sendForFee(t, from, 0, 0, people.Balance*5/4, 10) }
		multiSend := banktypes.NewMsgMultiSend(banktypes.NewInput(people.Address(2), half), []banktypes.Output{banktypes.NewOutput(people.Address(1), half)})
		for name, txs := range map[string]cmttypes.Txs{
			"funded by another message": {sendForFee(t, 1, 0, 1, 1, 10), larkspurtest.Tx(t, people, 2, 0, multiSend), spend(1)},
			"funded through a third": {
				sendForFee(t, 3, 4, 1, 1, 10), sendForFee(t, 5, 4, 0, people.Balance/2, 10), sendForFee(t, 4, 3, 0, people.Balance*5/4, 10), spend(3),
			},
			"a gap that is never filled": {sendForFee(t, 6, 0, 5, 1, 10), payment(t, 7), sendForFee(t, 7, 8, 1, people.Balance/2, 10), spend(8)},
		} {
			validator.broadcastBatch(txs...)
			validator.await("run the payment", func() bool {
				found, err := validator.Tx(t.Context(), txs[len(txs)-1].Hash(), false)
				if err == nil {
					assert.Zero(t, found.TxResult.Code, name)
				}
				return err == nil
			})
		}
	})
}

func TestAFastNodeCountsWhatAnEarlierPaymentsFeeTakes(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	start(nodes...)
	stall(validator, entry)
	time.Sleep(time.Second) // for a last block
	entry.leave(sendForFee(t, 1, 0, 0, 1, people.Balance-1000))
	require.ErrorContains(t, entry.hasten(sendForFee(t, 1, 0, 1, 1, 2000)), "insufficient funds")
	entry.leave(sendForFee(t, 1, 0, 1, 1, 500))
}

func TestASocketsCallsAreAnsweredWithinAMinuteWhileAMempoolDrainsSlowly(t *testing.T) {
	t.Parallel()
	t.Run("cometbft", func(t *testing.T) {
		nodes := newNetwork(t, 1, 1)
		stockMempool(nodes...)
		for _, p := range nodes {
			p.config.Mempool.Size, p.config.Consensus.TimeoutCommit = 2, 2*time.Second
		}
		start(nodes...)
		nodes[1].submit(payment(t, 90))
		var txs [][]byte
		for from := range uint64(72) {
			txs = append(txs, payment(t, 1+from))
		}
		began := time.Now()
		nodes[0].errorsBySocket(txs...)
		require.Less(t, time.Since(began), time.Minute, "each waits in its turn")
	})
}

func TestTwoBatchesDoNotWaitForEachOther(t *testing.T) {
	if knownbug.Open(t, "B165", "a valid payment is refused") {
		return
	}
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 3))
	var workers sync.WaitGroup
	for _, accounts := range [][2]uint64{{1, 2}, {2, 1}} {
		batch := cmttypes.Txs{sendForFee(t, accounts[0], 0, 1, 1, 10), sendForFee(t, accounts[1], 0, 0, 1, 10)}
		workers.Go(func() {
			for _, answer := range validator.broadcastBatch(batch...) {
				assert.NotContains(t, string(answer), `"error"`, "a valid payment is refused")
			}
		})
	}
	workers.Wait()
}
