package main

import (
	"cmp"
	"context"
	"errors"
	"strings"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	evmconfig "github.com/cosmos/evm/config"
	"github.com/cosmos/evm/mempool"
	"github.com/cosmos/evm/mempool/txpool"
	ethtypes "github.com/ethereum/go-ethereum/core/types"

	"example.org/changeover/node"
)

const mempoolType = "flood" // in config.toml

// promotionsKept is more than the pool has transactions by default.
const promotionsKept = 1 << 14

// evmMempool refuses a transaction that comes ahead of its nonce, and keeps it. Once the gap is filled it promotes it, and only then can peers be sent it.
type evmMempool struct {
	*mempool.ExperimentalEVMMempool
	promoted chan []*ethtypes.Transaction
}

func (a *app) wireMempool(settings servertypes.AppOptions) {
	logger, promoted := a.Logger(), make(chan []*ethtypes.Transaction, promotionsKept)
	pool := mempool.NewExperimentalEVMMempool(a.CreateQueryContext, logger, a.evm, a.feeMarket, a.TxConfig, client.Context{}, &mempool.EVMMempoolConfig{
		AnteHandler: a.AnteHandler(), LegacyPoolConfig: evmconfig.GetLegacyPoolConfig(settings, logger),
		BlockGasLimit: evmconfig.GetBlockGasLimit(settings, logger), MinTip: evmconfig.GetMinTip(settings, logger),
		// For changeover: the default is a broadcast, which would wait for a block while CheckTx waits for it.
		BroadCastTxFn: func(txs []*ethtypes.Transaction) error {
			select {
			case promoted <- txs:
				return nil
			default:
				return errors.New("too many promoted transactions wait to be sent")
			}
		},
	}, 0)
	a.mempool = &evmMempool{pool, promoted}
	proposals := baseapp.NewDefaultProposalHandler(pool, a)
	proposals.SetSignerExtractionAdapter(mempool.NewEthSignerExtractionAdapter(sdkmempool.NewDefaultSignerExtractionAdapter()))
	a.SetPrepareProposal(proposals.PrepareProposalHandler())
	a.SetCheckTxHandler(mempool.NewCheckTxHandler(pool))
	a.SetMempool(a.mempool)
}

// Insert lets a promoted transaction pass CheckTx, though the pool has it.
func (m *evmMempool) Insert(ctx context.Context, tx sdk.Tx) error {
	if err := m.ExperimentalEVMMempool.Insert(ctx, tx); !errors.Is(err, txpool.ErrAlreadyKnown) {
		return err
	}
	return nil
}

// keepingClient is for changeover: the JSON-RPC server takes two refusals for a yes, so those transactions must outlive this node too.
// One is of a nonce that is ahead, and the other of one that replaces a waiting transaction.
type keepingClient struct {
	rpcclient.Client
	running node.Running
}

func (c keepingClient) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	result, err := c.Client.BroadcastTxSync(ctx, tx)
	if err != nil && (strings.Contains(err.Error(), mempool.ErrNonceGap.Error()) || strings.Contains(err.Error(), mempool.ErrNonceLow.Error())) { // as the server tells
		err = cmp.Or(c.running.Keep(ctx, tx), err)
	}
	return result, err
}

// startMempool returns the pool and the client as the JSON-RPC server is to use them.
func (a *app) startMempool(ctx context.Context, running node.Running, clientCtx client.Context) (*mempool.ExperimentalEVMMempool, client.Context) {
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case txs := <-a.mempool.promoted:
				for _, tx := range txs {
					if wrapped, err := wrap(a.TxConfig, tx); err == nil {
						_ = running.Offer(wrapped) // a block may have taken it since
					}
				}
			}
		}
	}()
	return a.mempool.ExperimentalEVMMempool, clientCtx.WithClient(keepingClient{clientCtx.Client.(rpcclient.Client), running})
}
