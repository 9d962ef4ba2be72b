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
	waits := refusal == nil || s.app.pool.Has(hash)
	for height, first := s.app.pending.height(), true; !s.isNonceUsed(msg); first = false {
		if !waits {
			return refusal
		} else if !first {
			s.offerAgain(msg)
		}
		if height = s.nextBlock(ctx, height); ctx.Err() != nil {
			return s.undecided(msg)
		}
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

// nextBlock returns a later height, unless ctx ends first.
func (s sender) nextBlock(ctx context.Context, after int64) int64 {
	for ctx.Err() == nil && s.app.pending.height() <= after {
		time.Sleep(blockPoll)
	}
	return s.app.pending.height()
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
