//go:build slow

package main

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// CometBFT's mempool of type "app" would send each of these once, to nobody.
func TestWhatANodeTakesWhileTheValidatorIsDownIsSavedOnceItIsBack(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	validator.kill()

	const each = 50
	ctx, client := t.Context(), ethereumAt(gateway)
	var sending errgroup.Group
	for i := range senderCount * each {
		signed := signedTransfer(i%senderCount, uint64(i/senderCount))
		sending.Go(func() error { return client.SendTransaction(ctx, signed) }) // and so in any order
	}
	awaitWaiting := func(what string, count int) {
		await(t, what, func() bool {
			waiting, err := gateway.NumUnconfirmedTxs(ctx)
			return err == nil && waiting.Total == count
		})
	}
	awaitWaiting("the node to count them all as waiting", senderCount*each)

	validator.start("start")
	require.NoError(t, sending.Wait())
	awaitTransfers(gateway, senderCount*each)
	awaitWaiting("the node to let go of them", 0)
}

func TestWhatANodeHasAnsweredOutlivesIt(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	require.NoError(t, ethereumAt(gateway).SendTransaction(t.Context(), signedTransfer(0, 0)))
	gateway.kill()
	validator.kill()
	validator.start("start")
	awaitTransfers(validator, 1)
}

// A wallet that gets no answer signs its nonce again at a higher price.
func TestAReplacementIsNotAcceptedOnOneNodesWord(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	validator.kill()
	for _, price := range []int64{1e10, 3e10} {
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		require.ErrorIs(t, ethereumAt(gateway).SendTransaction(brief, pricedTransfer(0, 0, price)), context.DeadlineExceeded)
		cancel()
	}
}

var recipient = common.Address{1}

func startValidatorAndGateway(t *testing.T, validatorFlags ...string) (validator, gateway *process) {
	validator, gateway = newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, gateway)
	found([]*process{validator}, senders()...)
	validator.start(append([]string{"start"}, validatorFlags...)...)
	validator.awaitHeight(13) // there is a snapshot by then
	gateway.join(validator)
	gateway.awaitHeight(validator.height() + 3)
	return validator, gateway
}

func ethereumAt(p *process) *ethclient.Client {
	client, err := ethclient.Dial("http://" + p.jsonRPC)
	require.NoError(p.t, err)
	return client
}

func signedTransfer(sender int, nonce uint64) *ethtypes.Transaction {
	return pricedTransfer(sender, nonce, 1e10)
}

func pricedTransfer(sender int, nonce uint64, price int64) *ethtypes.Transaction {
	unsigned := &ethtypes.LegacyTx{Nonce: nonce, To: &recipient, Value: big.NewInt(1), Gas: 21_000, GasPrice: big.NewInt(price)}
	return ethtypes.MustSignNewTx(senderKey(sender), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), unsigned)
}

func awaitTransfers(p *process, count int64) {
	client := ethereumAt(p)
	await(p.t, "them all to be saved", func() bool {
		balance, err := client.BalanceAt(p.t.Context(), recipient, nil)
		return err == nil && balance.Int64() == count
	})
}
