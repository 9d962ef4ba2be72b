package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/evm/mempool/txpool"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"

	"example.org/changeover/node"
)

// This file is for changeover. A wallet takes a hash to mean that its transaction will run, and a pool cannot promise that:
// its node may leave with the old validators, and another pool may have a rival with that nonce. So a hash waits for the block.

const (
	blockPoll = 20 * time.Millisecond
	// longestSend outlasts the minute that a handoff may take, since ethers gives up at an error.
	longestSend = 75 * time.Second
)

// sender stands between the JSON-RPC server and the pool.
type sender struct {
	app *app
	// heightOf returns 0 if no block has a transaction.
	heightOf func(context.Context, common.Hash) (int64, error)
	node     node.Running
	waiting  *waiting
}

// send returns nil only once a block has the transaction. admit gives it to the pool.
func (s sender) send(ctx context.Context, msg *vmtypes.MsgEthereumTx, admit func() error) error {
	ctx, cancel := context.WithTimeout(ctx, longestSend)
	defer cancel()
	if err := s.app.pool.awaitStart(ctx); err != nil {
		return err
	}
	hash := msg.Hash()
	refusal := admit()
	s.app.pendingAt(hash) // which notes it
	if refusal != nil && !s.app.pool.Has(hash) {
		if !s.isNonceUsed(msg) {
			return refusal
		}
	} else if !s.awaitNonce(ctx, msg) {
		return s.undecided(msg)
	}
	if s.node.AwaitBlocks(ctx) != nil {
		return s.undecided(msg)
	}
	switch height, err := s.heightOf(ctx, hash); {
	case height > 0:
		return nil
	case err != nil:
		return fmt.Errorf("nonce %d is used, but this node cannot tell whether by %s: %w", msg.AsTransaction().Nonce(), hash, err)
	default:
		return fmt.Errorf("nonce too low: another transaction has used nonce %d, so %s will never run", msg.AsTransaction().Nonce(), hash)
	}
}

// awaitNonce reports whether a block has used it. It returns at once if too many sends are waiting.
func (s sender) awaitNonce(ctx context.Context, msg *vmtypes.MsgEthereumTx) bool {
	one := s.waiting.enter(msg) // before the look, so that no block passes unnoticed
	defer s.waiting.leave(one)
	if s.isNonceUsed(msg) {
		return true
	}
	select {
	case <-one.woken:
	case <-ctx.Done():
	}
	return s.isNonceUsed(msg)
}

// afterEachBlock gives tend each account's waiting sends and its next nonce, until ctx ends.
func (s sender) afterEachBlock(ctx context.Context, tend func(sends []*waiter, next uint64)) {
	for tended := s.app.pending.height(); ctx.Err() == nil; time.Sleep(blockPoll) {
		if height := s.app.pending.height(); height > tended {
			if s.tendAll(tend) == nil {
				tended = height
			}
		}
	}
}

func (s sender) tendAll(tend func(sends []*waiter, next uint64)) (err error) {
	defer func() {
		if failure := recover(); failure != nil { // as at a version that is pruned meanwhile
			err = fmt.Errorf("%v", failure)
		}
	}()
	for account, sends := range s.waiting.byAccount() {
		state, err := s.app.latestState()
		if err != nil {
			return err
		}
		tend(sends, s.app.evm.GetNonce(state, account))
	}
	return nil
}

func (s sender) wakeUsed(sends []*waiter, next uint64) {
	for _, one := range sends {
		if one.nonce < next {
			s.waiting.leave(one)
		}
	}
}

// offerRunnable goes in order, and stops at the first gap, so that what cannot run costs nothing.
func (s sender) offerRunnable(sends []*waiter, next uint64) {
	offered, reach := map[common.Hash]bool{}, next
	for _, one := range sends {
		if one.nonce > reach {
			reach = s.app.pool.nextNonce(one.account, reach)
		}
		if one.nonce > reach {
			return
		} else if hash := one.msg.Hash(); one.nonce >= next && !offered[hash] {
			offered[hash], reach = true, max(reach, one.nonce+1)
			s.offerAgain(one.msg)
		}
	}
}

// offerAgain is for a transaction that the pool, or the node's mempool, may have dropped for want of room.
func (s sender) offerAgain(msg *vmtypes.MsgEthereumTx) {
	if s.app.pool.Status(msg.Hash()) == txpool.TxStatusQueued {
		return
	}
	if wrapped, err := wrap(s.app.TxConfig, msg.AsTransaction()); err == nil {
		_ = s.node.Offer(wrapped) // after a refusal, a peer may still have it
	}
}

func (s sender) isNonceUsed(msg *vmtypes.MsgEthereumTx) bool {
	state, err := s.app.latestState()
	return err == nil && s.app.evm.GetNonce(state, msg.GetSender()) > msg.AsTransaction().Nonce()
}

var errUndecided = errors.New("no block has the transaction yet, and it may still run: send the same bytes again, or look up its hash")

func (s sender) undecided(msg *vmtypes.MsgEthereumTx) error {
	if gap := s.app.pool.gapBefore(msg); gap > 0 {
		return fmt.Errorf("%w, %s; its nonce is %d ahead of the account's next", errUndecided, msg.Hash(), gap)
	}
	return fmt.Errorf("%w, %s", errUndecided, msg.Hash())
}

// latestState is not bound by query-gas-limit.
func (a *app) latestState() (sdk.Context, error) {
	state, err := a.CreateQueryContext(0, false)
	return state.WithGasMeter(storetypes.NewInfiniteGasMeter()), err
}
