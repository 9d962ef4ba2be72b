package mempool

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// idleRound is the longest time between two rounds of [Front.tend], on a chain that makes no empty blocks or has stalled.
const idleRound = 250 * time.Millisecond

// restoreWait is how long a broadcast waits for a node that has caught up to offer its backend what earlier processes left.
const restoreWait = 2 * time.Second

// restPerTx is the least time between two of those for each transaction in custody, which keeps them to a hundredth of a core.
const restPerTx = 50 * time.Microsecond

// restPerWaiter is the same for each client that waits, while no block comes. They are all woken at once, and votes would queue behind them.
const restPerWaiter = 5 * time.Millisecond

// Proof is what a node must have before it gives code 0.
type Proof string

// The proofs. A block that has run the transaction does for any of them.
const (
	// ByReceipt is the bytes on this node's disk, and a configured peer's word that they are on its own.
	ByReceipt Proof = "receipt"
	// ByBlock accepts nothing less than that block, and so takes no peer's word. It is off on a standard node because a client that
	// waits for each answer then gets one transaction a block. Choose it where blocks are quick. See journal/what-code-0-waits-for.md.
	ByBlock Proof = "block"
	// ByCheck is the application's check alone, and promises nothing.
	ByCheck Proof = "check"
)

// Prices knows what validators ask of a transaction.
type Prices interface {
	// Met reports whether enough of them are known to take one, so that a block will.
	Met(tx cmttypes.Tx) bool
	// Taken is told of one in custody that a block has run.
	Taken(height int64, proposer cmttypes.Address, tx cmttypes.Tx)
	// PassedOver is told that blocks have long left out one that was promised at a height.
	PassedOver(height int64)
	Run(context.Context)
}

// Config is all that a [Front] needs.
type Config struct {
	Backend Backend
	Blocks  *Blocks
	Ledger  *Ledger
	Prices  Prices
	Tip     *tip.Tip
	// AppTurn comes before a call of the application's own code, and done after it.
	AppTurn func() (done func())
	// Index is nil if the node keeps none.
	Index txindex.Index
	// IndexesAll is false if the chain began from an export, or the operator has left signatures out of the index.
	IndexesAll bool
	Waiters    *rpc.Waiters
	// OwnCheck is set if the application has a CheckTxHandler, which can keep a transaction and yet refuse it.
	OwnCheck bool

	Proof Proof
	// Wait and CommitWait bound broadcast_tx_sync and broadcast_tx_commit.
	Wait, CommitWait time.Duration

	// Dir has the log of what is in custody, of up to MaxTxs.
	Dir    string
	MaxTxs int
	// FullBatch is how many calls a request has if its client may have had more to send.
	FullBatch int
	// Peers lists those that are connected. It is nil if the node passes no transactions on.
	Peers func() []p2p.Peer
	// Configured reports whether the operator has named a peer, so that its word counts.
	Configured func(p2p.ID) bool
	// Listed is narrower: such a peer may learn that this node is a validator's.
	Listed func(p2p.ID) bool
	// Handoff reports whether one is near or just past, and if so whether this node is in the new set. It may be nil.
	// It is told whether blocks are passing over what the node has promised.
	Handoff func(backlog bool) (near, stays bool)
	// ServedWithin reports whether this node's key may have been in a set so lately. It may be nil.
	ServedWithin func(time.Duration) bool
	// Alone reports whether this node is the whole chain: its only validator, with no peer. It may be nil.
	Alone func() bool
	Log   log.Logger
}

func (c *Config) now() custody.Moment {
	return custody.Moment{Time: time.Now(), Height: c.Tip.Last().Height}
}

// Front answers every broadcast.
//
// Code 0 means that a block has run the transaction, or that two nodes have it in custody: each has it on its disk, and offers it to
// its backend until committed state shows that it can no longer run. Any other code means that no block has run it or ever will.
type Front struct {
	Config
	custody *holdings
	// follows reports whether the node is near enough the tip for its backend's refusals to mean anything.
	follows func() bool
	opened  time.Time
	// searches shares the index among the addresses whose refusals are being looked into, which cost a stranger nothing.
	searches *fair.Turns
	// calls is room for those who wait by gRPC and REST.
	calls                         *fair.Pool
	fromConfigured, fromStrangers inbox
	refusals                      ration
	headway                       headway

	// preferred is the peer that is first asked for a receipt.
	preferred atomic.Pointer[keeper]
	round     atomic.Pointer[chan struct{}] // closed at the end of the next
	// restored is set once the node has caught up, and has offered its backend what earlier processes left.
	restored atomic.Bool
	// offered is when the last round began in which the backend was open, or nil.
	offered atomic.Pointer[time.Time]
	// backlogged is set while blocks pass over what the node has promised.
	backlogged atomic.Bool
	stopping   atomic.Bool
	// unanswered counts the broadcasts that have begun. Once parted has ended, none waits.
	unanswered atomic.Int64
	parted     context.Context
	part       context.CancelFunc
	// retired is when the chain released this validator, or nil.
	retired atomic.Pointer[time.Time]
	owing   []*custody.Entry // what was owed at that moment; only Drained uses it
	served  bool             // in a set, at some time; likewise
}

// New reads what earlier processes left in custody.
func New(config Config) (*Front, error) {
	kept, err := openHoldings(config.Dir, config.MaxTxs, config.now())
	if err != nil {
		return nil, fmt.Errorf("read the accepted transactions: %w", err)
	}
	f := &Front{
		Config: config, custody: kept, opened: time.Now(), searches: fair.NewTurns(searchesAtOnce, time.Hour), calls: fair.NewPool(callsBytes),
		fromConfigured: newInbox(), fromStrangers: newInbox(),
	}
	f.follows = func() bool { return f.Tip.Now().Standing >= tip.Following }
	f.round.Store(new(make(chan struct{})))
	f.parted, f.part = context.WithCancel(context.Background())
	return f, nil
}

// Run lasts until ctx ends, which must be after [Front.HandOn].
func (f *Front) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { f.custody.write(ctx, f.Log) })
	tasks.Go(func() { f.seekReceipts(ctx) })
	tasks.Go(func() { f.Prices.Run(ctx) })
	tasks.Go(func() { f.serveRequests(ctx, &f.fromConfigured) })
	tasks.Go(func() { f.serveRequests(ctx, &f.fromStrangers) })
	tasks.Go(func() {
		eachRound(ctx, f.Tip.Next, func() time.Duration {
			wait.Sleep(ctx, min(time.Duration(f.tend(ctx))*restPerTx, time.Second))
			return idleRound
		})
	})
	// A block answers nobody until it is vouched for. To wake thousands at its commit would only hold up the next proposal.
	eachRound(ctx, f.Tip.NextVouched, func() time.Duration {
		f.endRound()
		return min(max(idleRound, time.Duration(f.unanswered.Load())*restPerWaiter), 2*time.Second)
	})
}

// endRound wakes every broadcast that is waiting.
func (f *Front) endRound() { close(*f.round.Swap(new(make(chan struct{})))) }

func eachRound(ctx context.Context, next func() <-chan struct{}, work func() (rest time.Duration)) {
	for ctx.Err() == nil {
		moved := next()
		rest := work()
		select {
		case <-moved:
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

// Restored reports whether the backend has been offered what earlier processes left.
func (f *Front) Restored() bool { return f.restored.Load() }

// OfferedSince reports whether the backend has been offered all that is in custody, since some time.
func (f *Front) OfferedSince(since time.Time) bool {
	began := f.offered.Load()
	return began != nil && began.After(since)
}

// vouched is the last block whose state may be served. It has the time of the very last, which is no result of execution.
func (f *Front) vouched() tip.Block {
	height := f.Tip.Vouched()
	last := f.Tip.Last()
	if last.Height > height+1 {
		last.Time = time.Time{}
	}
	return tip.Block{Height: height, Time: last.Time}
}
