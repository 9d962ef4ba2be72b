// Package mempool is the one front end for transactions, by RPC, gRPC and REST. It gives every answer, and a [Backend]
// holds what waits for a block. See docs/reference/transactions.md.
package mempool

import (
	"context"
	"errors"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
)

// LongestWait bounds an offer's wait to get in, whether for room, for a predecessor or behind a queue of checks.
// It is less than the 10 s that Hermes gives a node to answer.
const LongestWait = 8 * time.Second

// A Backend holds transactions in memory, passes them to peers, and offers them to blocks. It promises clients nothing,
// and may drop any: the front end offers it again while its client waits. It is safe for concurrent use.
type Backend interface {
	// Admit returns nil if the transaction now waits here, whether or not it did before. After an error it has been neither
	// kept nor shown to a peer. Any number may call at once, so this is where they take turns.
	Admit(ctx context.Context, offer Offer) error
	// Holds reports whether a transaction waits here. It must be cheap.
	Holds(key cmttypes.TxKey) bool
}

// An Offer is a transaction for a [Backend].
type Offer struct {
	Tx cmttypes.Tx
	// Key is its hash, or zero if that is not at hand.
	Key cmttypes.TxKey
	// From is zero for what the node itself offers.
	From fair.Client
	// Since is when the request arrived, and so the same for all of a batch. The oldest is served first.
	Since time.Time
	// Patient lets the backend wait for room, or for the signer's earlier transactions, for [LongestWait].
	// Otherwise it waits only for its turn.
	Patient bool
	// StepAside is called, on the caller's goroutine, as the wait for earlier transactions begins. It may be nil.
	// Not so for room, or one connection could have thousands of places in that line.
	StepAside func()
	// Rest are those after it in its request. FullBatch is set if that has as many as the RPC allows.
	Rest      cmttypes.Txs
	FullBatch bool
	// Place is shared by all of a request. It may be nil if that has no other transaction.
	Place *Place
	// Leftover is set if an earlier process admitted it. Its encoding may then be padded.
	Leftover bool
}

// A Place is a request's, in a backend's lines.
type Place struct {
	// Rank is the time by which it takes its turns. The backend sets that at the first transaction, which may have been sent before.
	Rank time.Time
	// Lost is set once one of its transactions has been turned away, for want of room or of its predecessor.
	Lost bool
	// Early is how long it has waited for predecessors. That is its sender's doing, and no sign of a queue.
	Early time.Duration
}

// Hash is that of the transaction.
func (o *Offer) Hash() cmttypes.TxKey {
	if o.Key == (cmttypes.TxKey{}) {
		o.Key = o.Tx.Key()
	}
	return o.Key
}

// KeepsItsPlace reports whether an offer was turned away only for want of room, or after it had waited for its predecessor to the end.
func (o *Offer) KeepsItsPlace(refusal error) bool {
	return errors.Is(refusal, ErrFull) || errors.Is(refusal, ErrAhead) && time.Since(o.Since) >= LongestWait
}

// A Claim is a signer's sequence.
type Claim struct {
	// Account is the bytes of the address.
	Account  string
	Sequence uint64
}

// A backend's own refusals. It may wrap them, to say more. None of them is final, and none becomes a code.
var (
	ErrClosed = errors.New("no block has been committed yet")
	// ErrFull avoids CometBFT's words, of which the SDK's clients make a code.
	ErrFull = errors.New("the mempool has no room")
	// ErrTooLarge avoids them too.
	ErrTooLarge = errors.New("the transaction is too large for this node")
	ErrAhead    = errors.New("this node lacks an earlier transaction of the signer, and cannot tell whether others have it")
	// ErrSeen says that the backend has met these bytes lately, in a block or otherwise, and neither holds them nor will check them again.
	ErrSeen = errors.New("this node has lately seen the transaction, and does not hold it")
)

// Refusal is the application's. The front end decides whether the client gets its code.
type Refusal struct{ *abci.ResponseCheckTx }

func (r Refusal) Error() string { return r.Log }

// A Foreseer is a [Backend] that gains by knowing which transactions it will be offered next. It must not wait.
type Foreseer interface{ Foresee(cmttypes.Txs) }
