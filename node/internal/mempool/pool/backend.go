package pool

import (
	"context"
	"errors"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
)

// partingTimeout bounds how long a node that is stopping sends its peers what it holds.
const partingTimeout = time.Second

// Backend is a pool as the rest of the node uses it. To CometBFT's RPC it is a mempool that can be listed and flushed.
type Backend struct {
	*cmtmempool.NopMempool
	pool   *Pool
	gossip *Reactor
}

// Connect starts a pool on the state that CometBFT has.
func Connect(p *Pool, state comet.State, gossip Gossip) (*Backend, error) {
	b := &Backend{pool: p, gossip: NewReactor(p, gossip)}
	if state.LastBlockHeight == 0 {
		return b, nil
	}
	p.SetValidators(state.Validators.Size())
	return b, p.Committed(state.LastBlockHeight, state.LastBlockTime, nil, nil)
}

// Admit is [mempool.Backend]'s.
func (b *Backend) Admit(ctx context.Context, offer mempool.Offer) error {
	err := b.pool.submit(ctx, offer)
	if errors.Is(err, mempool.ErrSeen) && b.Holds(offer.Hash()) {
		return nil
	}
	return refusalOf(err)
}

// Check says what Admit would of a new transaction, and keeps nothing.
func (b *Backend) Check(tx cmttypes.Tx) error {
	return refusalOf(b.pool.admitAtOnce(tx, asQuestion))
}

// refusalOf puts the application's refusal where clients look for it.
func refusalOf(err error) error {
	var invalid Invalid
	switch {
	case !errors.As(err, &invalid):
		return err
	case errors.Is(err, copies.ErrPadded):
		return copies.ErrPadded
	}
	codespace, code, log := errorsmod.ABCIInfo(invalid.Unwrap(), false)
	return mempool.Refusal{ResponseCheckTx: &abci.ResponseCheckTx{Codespace: codespace, Code: code, Log: log}}
}

// Holds is [mempool.Backend]'s.
func (b *Backend) Holds(key cmttypes.TxKey) bool { return b.pool.get(ID(key)) != nil }

// Checking reports whether transactions are being read, or are in line for the application.
func (b *Backend) Checking() bool {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	return b.pool.served > 0 || b.pool.wallets.Len() > 0
}

// SubmitHeartbeat waits in no line.
func (b *Backend) SubmitHeartbeat(tx []byte) error {
	if err := b.pool.admitAtOnce(tx, fromNode); !errors.Is(err, mempool.ErrSeen) {
		return err
	}
	return nil
}

// StandBy is told after each block whether the node is a bystander.
func (b *Backend) StandBy(is bool) { b.gossip.StandBy(is) }

// HandOn gives peers what this node's clients have left with it, before a clean stop.
func (b *Backend) HandOn() {
	ctx, cancel := context.WithTimeout(context.Background(), partingTimeout)
	defer cancel()
	b.gossip.HandOn(ctx)
}

// Run lasts from CometBFT's start until ctx ends.
func (b *Backend) Run(ctx context.Context) { b.pool.Tend(ctx) }

// Reactor takes the place of CometBFT's.
func (b *Backend) Reactor() p2p.Reactor { return b.gossip }

// Open reports whether there is a state to check against.
func (b *Backend) Open() bool { return b.pool.Open() }

// ReapMaxTxs lists the oldest that wait, or all for a negative limit.
func (b *Backend) ReapMaxTxs(limit int) cmttypes.Txs {
	txs := b.pool.Txs()
	if limit >= 0 {
		txs = txs[:min(limit, len(txs))]
	}
	return cmttypes.ToTxs(txs)
}

// Size is how many wait.
func (b *Backend) Size() int {
	b.pool.settle()
	count, _ := b.pool.Size()
	return count
}

// SizeBytes is the size of all that wait.
func (b *Backend) SizeBytes() int64 {
	b.pool.settle()
	_, bytes := b.pool.Size()
	return int64(bytes)
}

// Flush forgets all that wait.
func (b *Backend) Flush() { b.pool.Flush() }
