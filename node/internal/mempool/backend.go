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
	"example.org/changeover/node/internal/mempool/door"
)

// LongestWait bounds an offer's wait to get in, whether for room, for a predecessor or behind a queue of checks.
// It is less than the 10 s that Hermes gives a node to answer.
const LongestWait = 8 * time.Second

// A Backend holds transactions in memory, passes them to peers, and offers them to blocks. It promises clients nothing,
// and may drop any: the front end offers it again while its client waits. It is safe for concurrent use.
type Backend interface {
	// Admit returns nil if the transaction now waits here, whether or not it did before. After an error it has been neither
	// kept nor shown to a peer. Any number may call at once, so this is where they take turns. It never waits for room.
	Admit(ctx context.Context, offer Offer) error
	// Backlog measures the payments that wait here or have yet to be taken in from peers, and says for how many more of clients' there is room.
	// It must be cheap.
	Backlog() (waiting door.Queue, room int)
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
	// Patient lets the backend wait for the signer's earlier transactions, for [LongestWait].
	// Otherwise it waits only for its turn.
	Patient bool
	// StepAside is called, on the caller's goroutine, as the wait for earlier transactions begins. It may be nil.
	StepAside func()
	// Rest are those after it in its request.
	Rest cmttypes.Txs
	// Leftover is set if an earlier process admitted it. Its encoding may then be padded.
	Leftover bool
}

// Hash is that of the transaction.
func (o *Offer) Hash() cmttypes.TxKey {
	if o.Key == (cmttypes.TxKey{}) {
		o.Key = o.Tx.Key()
	}
	return o.Key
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
