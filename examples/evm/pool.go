package main

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/evm/mempool"
	"github.com/cosmos/evm/mempool/txpool"
	"github.com/cosmos/evm/mempool/txpool/legacypool"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
)

// This file is for changeover. Blocks are made from the EVM's pool, but peers are sent what the node's mempool has.
// So the pool alone decides which Ethereum transactions that keeps: those that are pending.

const startPoll = time.Second / 20

var (
	errNotInPool = errors.New("the EVM's pool has replaced the transaction, or found it invalid")
	// The node does not hold this code against a transaction.
	errPoolStarting = sdkerrors.ErrMempoolIsFull.Wrap("the EVM's pool has yet to hear of two blocks")
)

// ethPool is the Ethereum half of cosmos/evm's mempool.
type ethPool struct {
	*txpool.TxPool
	config client.TxConfig
	limits *legacypool.Config
}

// standing returns nil if a transaction is pending.
func (p *ethPool) standing(hash common.Hash) error {
	switch p.Status(hash) {
	case txpool.TxStatusPending:
		return nil
	case txpool.TxStatusQueued:
		return mempool.ErrNonceGap
	default:
		return errNotInPool
	}
}

// hasAs reports whether the pool has a transaction, and would propose it as these bytes. Anyone can wrap it in countless other ways.
func (p *ethPool) hasAs(hash common.Hash, encoded []byte) bool {
	tx := p.Get(hash)
	if tx == nil {
		return false
	}
	wrapped, err := wrap(p.config, tx)
	return err == nil && bytes.Equal(wrapped, encoded)
}

// started is false until the pool has heard of two blocks. Till then it has no state, and takes a block's gas to be 0.
func (p *ethPool) started() bool {
	err := p.Subpools[0].(*legacypool.LegacyPool).ValidateTxBasics(ethtypes.NewTx(&ethtypes.LegacyTx{Gas: 1}))
	return !errors.Is(err, txpool.ErrGasLimit)
}

// awaitStart comes before the pool is given a client's transaction.
func (p *ethPool) awaitStart(ctx context.Context) error {
	for deadline := time.Now().Add(longestDoubt); !p.started(); time.Sleep(startPoll) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.New("catching up: this node has just started, and its pool has yet to hear of two blocks")
		}
	}
	return nil
}

// gapBefore is how many nonces lie between an account's pending transactions and this one.
func (p *ethPool) gapBefore(msg *vmtypes.MsgEthereumTx) uint64 {
	nonce := msg.AsTransaction().Nonce()
	return nonce - min(nonce, p.PoolNonce(msg.GetSender()))
}

// nextNonce is the first, from a committed nonce on, that none of an account's waiting transactions has.
func (p *ethPool) nextNonce(account common.Address, next uint64) uint64 {
	if !p.started() {
		return next
	}
	waiting := slices.Concat(p.ContentFrom(account)) // what has just been added is still queued
	next = max(next, p.PoolNonce(account))
	for _, tx := range waiting {
		if tx.Nonce() == next {
			next++
		}
	}
	return next
}

// unwrap returns nil for all but an Ethereum transaction.
func (p *ethPool) unwrap(encoded []byte) *vmtypes.MsgEthereumTx {
	tx, err := p.config.TxDecoder()(encoded)
	if err != nil || len(tx.GetMsgs()) != 1 {
		return nil
	}
	if msg, ok := tx.GetMsgs()[0].(*vmtypes.MsgEthereumTx); ok && msg.AsTransaction() != nil {
		return msg
	}
	return nil
}

// wrap returns a signed Ethereum transaction as a block has it.
func wrap(config client.TxConfig, tx *ethtypes.Transaction) ([]byte, error) {
	var msg vmtypes.MsgEthereumTx
	if err := msg.FromSignedEthereumTx(tx, ethtypes.LatestSigner(vmtypes.GetEthChainConfig())); err != nil {
		return nil, err
	}
	wrapped, err := msg.BuildTx(config.NewTxBuilder(), denom)
	if err != nil {
		return nil, err
	}
	return config.TxEncoder()(wrapped)
}

func verdictOf(err error) *abci.ResponseCheckTx {
	return sdkerrors.ResponseCheckTxWithEvents(err, 0, 0, nil, false)
}
