//go:build slow

package main

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// CometBFT's mempool of type "app" would send each of these once, to nobody.
func TestWhatANodeTakesWhileTheValidatorIsDownIsSavedOnceItIsBack(t *testing.T) {
	t.Parallel()
	validator, gateway := newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, gateway)
	found([]*process{validator}, senders()...)
	validator.start("start")
	validator.awaitHeight(13) // there is a snapshot by then
	gateway.join(validator)
	gateway.awaitHeight(validator.height() + 3)
	validator.kill()

	const each = 50
	ctx, recipient := t.Context(), common.Address{1}
	client, err := ethclient.Dial("http://" + gateway.jsonRPC)
	require.NoError(t, err)
	var sending errgroup.Group
	for i := range senderCount * each {
		transfer := &ethtypes.LegacyTx{Nonce: uint64(i / senderCount), To: &recipient, Value: big.NewInt(1), Gas: 21_000, GasPrice: big.NewInt(1e10)}
		signed := ethtypes.MustSignNewTx(senderKey(i%senderCount), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), transfer)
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
	await(t, "them all to be saved", func() bool {
		balance, err := client.BalanceAt(ctx, recipient, nil)
		return err == nil && balance.Int64() == senderCount*each
	})
	awaitWaiting("the node to let go of them", 0)
}
