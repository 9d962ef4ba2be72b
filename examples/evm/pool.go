package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/evm/mempool"
	"github.com/cosmos/evm/mempool/txpool"
	"github.com/cosmos/evm/mempool/txpool/legacypool"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	ethtypes "github.com/ethereum/go-ethereum/core/types"

	"example.org/changeover/node"
)

// This file is for changeover. Blocks are made from the EVM's pool, but peers are sent what the node's mempool has.
// So the pool alone decides which Ethereum transactions that keeps: those that are pending.

// changesKept is more than the pool has transactions by default.
const changesKept = 1 << 14

// replacedKept takes about 8 MB.
const replacedKept = 1 << 16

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
	// changes have become pending, or have left.
	changes  chan []*ethtypes.Transaction
	refilled atomic.Bool
	// replaced are never taken again. A peer that has not heard of the replacement may send one once that has been dropped.
	replaced *lru.Cache[common.Hash, struct{}]
	// replace is [node.Running.Replace], once the node runs.
	replace atomic.Pointer[func(old, replacement []byte)]
}

func newEthPool(config client.TxConfig, limits *legacypool.Config) *ethPool {
	return &ethPool{
		config: config, limits: limits, changes: make(chan []*ethtypes.Transaction, changesKept), replaced: lru.NewCache[common.Hash, struct{}](replacedKept),
	}
}

// announce never waits, since CheckTx may be its caller. What it drops is made good after the next block.
func (p *ethPool) announce(txs []*ethtypes.Transaction) error {
	select {
	case p.changes <- txs:
		return nil
	default:
		return errors.New("too many transactions wait to be sent")
	}
}

// mirror passes changes to the node's mempool, until ctx ends.
func (p *ethPool) mirror(ctx context.Context, running node.Running) {
	for {
		select {
		case <-ctx.Done():
			return
		case txs := <-p.changes:
			for _, tx := range txs {
				switch wrapped, err := wrap(p.config, tx); {
				case err != nil:
				case p.Has(tx.Hash()):
					_ = running.Offer(wrapped) // a block may have taken it since
				default:
					running.Withdraw(wrapped)
				}
			}
		}
	}
}

// watchRival comes before a transaction is added, and done after. A node that is cut off has no rechecks,
// so it would send the one that was replaced to the first peer that came back.
func (p *ethPool) watchRival(msg *vmtypes.MsgEthereumTx) (done func()) {
	var waiting []*ethtypes.Transaction
	tx := msg.AsTransaction()
	if !p.Has(tx.Hash()) {
		waiting = slices.Concat(p.ContentFrom(msg.GetSender()))
	}
	return func() {
		for _, rival := range waiting {
			if rival.Nonce() == tx.Nonce() && !p.Has(rival.Hash()) {
				p.passCustody(msg.GetSender(), rival, tx)
				_ = p.announce([]*ethtypes.Transaction{rival, tx})
			}
		}
	}
}

// passCustody does nothing unless the second now waits, and is truly that account's. The first may have left for another cause.
func (p *ethPool) passCustody(account common.Address, from, to *ethtypes.Transaction) {
	waits := slices.ContainsFunc(slices.Concat(p.ContentFrom(account)), func(tx *ethtypes.Transaction) bool { return tx.Hash() == to.Hash() })
	if !waits {
		return
	}
	p.replaced.Add(from.Hash(), struct{}{})
	old, oldErr := wrap(p.config, from)
	replacement, err := wrap(p.config, to)
	if replace := p.replace.Load(); replace != nil && oldErr == nil && err == nil {
		(*replace)(old, replacement)
	}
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

// refill returns once the pool has been given what the node had accepted before it started, or ctx ends.
func (p *ethPool) refill(ctx context.Context, running node.Running) {
	for ctx.Err() == nil && !p.started() {
		time.Sleep(startPoll)
	}
	for started := time.Now(); ctx.Err() == nil && !running.OfferedSince(started); {
		time.Sleep(startPoll)
	}
	p.refilled.Store(ctx.Err() == nil)
}

// awaitStart comes before any answer that depends on what waits.
func (p *ethPool) awaitStart(ctx context.Context) error {
	for deadline := time.Now().Add(longestDoubt); !p.refilled.Load(); time.Sleep(startPoll) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.New("catching up: this node has just started, and does not know yet which transactions wait")
		}
	}
	return nil
}

// gapBefore is how many nonces lie between an account's pending transactions and this one.
func (p *ethPool) gapBefore(msg *vmtypes.MsgEthereumTx) uint64 {
	nonce := msg.AsTransaction().Nonce()
	return nonce - min(nonce, p.PoolNonce(msg.GetSender()))
}

// keep is [node.Running.Keep], within a bound. A nonce that is ahead pays no fee, so one account could fill the node's log.
func (p *ethPool) keep(ctx context.Context, running node.Running, msg *vmtypes.MsgEthereumTx, encoded []byte) error {
	if gap := p.gapBefore(msg); gap > p.limits.GlobalQueue {
		return fmt.Errorf("the nonce is %d ahead, which is more than evm.mempool.global-queue; the transaction may still take effect, but send it again after the earlier ones", gap)
	}
	return running.Keep(ctx, encoded)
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
