//go:build slow

package main

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/cosmos/evm/encoding"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A validator with this flag passes over a [signedTransfer], and takes one at this price.
const dearValidator, dearPrice = "--evm.min-tip=50000000000", 1e11

// inBackground is for a transaction whose answer may wait for a block that does not come.
func inBackground(p *process, tx *ethtypes.Transaction) {
	client := ethereumAt(p)
	go func() { _ = client.SendTransaction(p.t.Context(), tx) }()
}

// listedAt returns the Ethereum transactions that a node would send a peer.
func listedAt(p *process) (hashes []common.Hash) {
	waiting, err := p.UnconfirmedTxs(p.t.Context(), new(100))
	require.NoError(p.t, err)
	config := encoding.MakeConfig(evmChainID)
	vmtypes.RegisterInterfaces(config.InterfaceRegistry)
	for _, encoded := range waiting.Txs {
		tx, err := config.TxConfig.TxDecoder()(encoded)
		require.NoError(p.t, err)
		hashes = append(hashes, tx.GetMsgs()[0].(*vmtypes.MsgEthereumTx).Hash())
	}
	return hashes
}

func awaitListed(p *process, tx *ethtypes.Transaction) {
	p.t.Helper()
	await(p.t, "a transaction to be in the mempool", func() bool { return slices.Contains(listedAt(p), tx.Hash()) })
}

func pendingNonceAt(p *process, sender int) (nonce uint64) {
	client, account := ethereumAt(p), crypto.PubkeyToAddress(senderKey(sender).PublicKey)
	var err error
	await(p.t, "the node to answer", func() bool {
		nonce, err = client.PendingNonceAt(p.t.Context(), account)
		return !says(err, "catching up")
	})
	require.NoError(p.t, err)
	return nonce
}

// As through a load balancer. A node then has its peer's later nonce before it lists its own.
func TestPaymentsThatComeByTwoNodesAllStayInTheMempool(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t, dearValidator)
	nodes := []*process{gateway, validator}
	var sent []common.Hash
	for nonce := range uint64(40) {
		tx, at := signedTransfer(0, nonce), nodes[nonce%2]
		inBackground(at, tx)
		time.Sleep(50 * time.Millisecond) // so that they span some blocks
		sent = append(sent, tx.Hash())
	}
	for _, p := range nodes {
		await(t, "the mempool to have them all", func() bool { return len(listedAt(p)) == len(sent) })
		p.awaitHeight(p.height() + 3)
		assert.ElementsMatch(t, sent, listedAt(p))
		assert.EqualValues(t, len(sent), pendingNonceAt(p, 0))
	}
}

func TestAReplacementTakesThePlaceOfAPayment(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t, dearValidator)
	payment, speedUp, cancellation := signedTransfer(0, 0), pricedTransfer(0, 0, 2e10), pricedTransfer(0, 0, dearPrice)
	for _, tx := range []*ethtypes.Transaction{payment, speedUp} {
		inBackground(gateway, tx)
		awaitListed(gateway, tx)
		assert.EqualValues(t, 1, pendingNonceAt(gateway, 0))
	}

	await(t, "the replacement to be alone in the mempool", func() bool { return slices.Equal(listedAt(gateway), []common.Hash{speedUp.Hash()}) })
	require.NoError(t, ethereumAt(gateway).SendTransaction(t.Context(), cancellation))
	_, err := ethereumAt(validator).TransactionReceipt(t.Context(), cancellation.Hash())
	require.NoError(t, err)
}

// What is in the mempool keeps an old validator from leaving, and is sent to peers and checked again and again.
func TestWhatWaitsForAMissingNonceLeavesTheMempoolAndRunsLater(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	const count = 80 // the pool queues 64
	ctx, client := t.Context(), ethereumAt(gateway)
	for nonce := range uint64(count - 1) {
		inBackground(gateway, signedTransfer(0, nonce+1))
	}
	emptySince := gateway.height()
	await(t, "the mempools to stay empty", func() bool {
		if len(listedAt(gateway))+len(listedAt(validator)) > 0 {
			emptySince = max(emptySince, gateway.height())
		}
		return gateway.height() > emptySince+5
	})

	require.NoError(t, client.SendTransaction(ctx, signedTransfer(0, 0)))
	awaitTransfers(gateway, count)
}

func TestANodeKnowsWhatWaitsInItsPool(t *testing.T) {
	t.Parallel()
	_, gateway := startValidatorAndGateway(t, dearValidator)
	ctx, client := t.Context(), ethereumAt(gateway)
	for i, nonce := range []uint64{0, 2, 1} {
		tx := signedTransfer(0, nonce)
		inBackground(gateway, tx)
		await(t, "the node to know the transaction", func() bool {
			_, pending, err := client.TransactionByHash(ctx, tx.Hash())
			return err == nil && pending
		})
		assert.Equal(t, []uint64{1, 1, 3}[i], pendingNonceAt(gateway, 0))
	}
	assert.Zero(t, pendingNonceAt(gateway, senderCount), "there is no such account")
}

func TestANodeThatRestartsInAStallGivesNoFalseVerdict(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	ctx, client, past := t.Context(), ethereumAt(gateway), big.NewInt(gateway.height()-1)
	validator.kill()
	gateway.kill()
	gateway.start("start")
	await(t, "the server to listen", func() bool { return client.Client().CallContext(ctx, nil, "web3_clientVersion") == nil })
	assert.ErrorContains(t, client.SendTransaction(ctx, signedTransfer(0, 0)), "catching up")
	_, err := client.BalanceAt(ctx, recipient, past)
	assert.NoError(t, err)

	validator.start("start")
	gateway.awaitHeight(past.Int64() + 4)
	require.NoError(t, client.SendTransaction(ctx, signedTransfer(0, 0)))
}

func TestNoHashIsGivenBelowTheValidatorsTip(t *testing.T) {
	t.Parallel()
	_, gateway := startValidatorAndGateway(t, dearValidator)
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.Error(t, ethereumAt(gateway).SendTransaction(brief, signedTransfer(0, 1)), "a hash was given for what no validator proposes")
}
