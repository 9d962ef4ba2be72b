package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
)

// This file is for changeover. A wallet takes a hash to mean that its transaction will run, and a pool cannot promise that:
// its node may leave with the old validators, and another pool may have a rival with that nonce. So a hash waits for the block.

const blockPoll = 20 * time.Millisecond

// sender stands between the JSON-RPC server and the pool.
type sender struct {
	app *app
	// find returns the probe that says whether a block has a transaction.
	find func(common.Hash) probe
	// awaitBlocks is [node.Running.AwaitBlocks].
	awaitBlocks func(context.Context) error
	// patience ends a call before the server does, which would give no reason.
	patience time.Duration
}

// send returns nil only once a block has the transaction. admit gives it to the pool.
func (s sender) send(ctx context.Context, msg *vmtypes.MsgEthereumTx, admit func() error) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	if err := s.app.pool.awaitStart(ctx); err != nil {
		return err
	}
	hash := msg.Hash()
	refusal := admit()
	if refusal != nil && !s.app.pool.Has(hash) && !s.isNonceUsed(msg) {
		return refusal
	}
	isCommitted := s.find(hash)
	for height := s.app.pending.height(); !s.isNonceUsed(msg); {
		if height = s.nextBlock(ctx, height); ctx.Err() != nil {
			return s.undecided(msg)
		}
		if !s.app.pool.Has(hash) && !s.isNonceUsed(msg) {
			_ = admit() // the pool may have had no room. If it refuses now, a peer may still have the transaction.
		}
	}
	if s.awaitBlocks(ctx) != nil {
		return s.undecided(msg)
	}
	switch committed, err := isCommitted(ctx); {
	case committed:
		return nil
	case err != nil:
		return fmt.Errorf("nonce %d is used, but this node cannot tell whether by %s: %w", msg.AsTransaction().Nonce(), hash, err)
	default:
		return fmt.Errorf("nonce too low: another transaction has used nonce %d, so %s will never run", msg.AsTransaction().Nonce(), hash)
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
