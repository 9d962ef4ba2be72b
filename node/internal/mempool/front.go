package mempool

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/door"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

const (
	// While no block comes, a round takes restPerWaiter for each client that waits, within these bounds.
	idleRound, longestRound, restPerWaiter = 250 * time.Millisecond, 2 * time.Second, 5 * time.Millisecond
	// followingFor is how long the finding stands that the node is near the tip. To make it costs more than to read a request.
	followingFor = 20 * time.Millisecond
)

// Config is all that a [Front] needs.
type Config struct {
	Backend Backend
	Blocks  *Blocks
	Ledger  *Ledger
	Tip     *tip.Tip
	// AppTurn comes before a call of the application's own code, and done after it.
	AppTurn func() (done func())
	// Index is nil if the node keeps none.
	Index txindex.Index
	// IndexesAll is false if the chain began from an export.
	IndexesAll bool
	// OwnCheck is set if the application has a CheckTxHandler, which can keep a transaction and yet refuse it.
	OwnCheck bool

	// AnswersAtCheck gives code 0 at admission, so that a client that waits for each answer can send more than one transaction a block.
	// It is off because that code 0 promises nothing. Turn it on only for clients that look up each transaction, and send
	// again what is lost. See journal/code-0-means-committed.md.
	AnswersAtCheck bool
	// OutwaitsPartition has a node that gets no blocks go on taking broadcasts, so that a wallet with no other node outlasts a brief partition.
	// Otherwise it sends them elsewhere at once, as every node does that gets blocks and cannot keep up with them.
	OutwaitsPartition bool
	// Wait and CommitWait bound broadcast_tx_sync and broadcast_tx_commit.
	Wait, CommitWait time.Duration

	// Dir may have transactions that the last stop, or an earlier version, left.
	Dir string
	// Fast is set if checks run beside each other, and beside blocks.
	Fast bool
	// AnyOrder is set if the backend takes a transaction that comes before its predecessor.
	AnyOrder bool
	Log      log.Logger
}

// Front answers every broadcast.
//
// Code 0 means that a committed block has run the transaction, unless it is a relayer's: see [isRelay].
// Any other code means that no block has run it or ever will.
type Front struct {
	Config
	leftovers leftovers
	// saved are those of [Front.Save] that the backend has yet to judge.
	saved atomic.Pointer[cmttypes.Txs]
	// behind returns nil if the node is near enough the tip for its backend's refusals to mean anything.
	behind func() error
	// searches shares the index among the addresses whose refusals are being looked into, which cost a stranger nothing.
	searches *fair.Turns
	// calls is room for the broadcasts by gRPC and REST, and waits for those of them that wait for the chain.
	calls, waits *fair.Pool
	patterns     sync.Map // of code 0 by REST

	door     *door.Door
	strained func() bool
	// roomLine has those that wait for a full backend, and promised counts those that have left it and are not yet filed.
	roomLine *turns.Line
	promised atomic.Int64

	waiting  waiting
	lag      lag
	stopping atomic.Bool
	// unanswered counts the broadcasts that have begun. Once parted has ended, none waits.
	unanswered atomic.Int64
	parted     context.Context
	part       context.CancelFunc
}

// New reads what the last stop, or an earlier version, left.
func New(config Config) (*Front, error) {
	f := &Front{Config: config, searches: fair.NewTurns(searchesAtOnce, time.Hour), calls: fair.NewPool(callsBytes), waits: fair.NewPool(waitsBytes)}
	f.roomLine, f.strained = turns.NewLine(1), fair.Strained
	f.door = door.New(func() door.Queue {
		waiting, _ := f.Backend.Backlog()
		return waiting
	}, config.Fast)
	f.door.Recall(f.agesPath(), time.Now())
	if err := f.leftovers.open(config.Dir, config.Ledger); err != nil {
		return nil, fmt.Errorf("read the transactions that an earlier version accepted: %w", err)
	}
	f.saved.Store(new(f.readSaved()))
	var followed atomic.Pointer[time.Time]
	f.behind = func() error {
		if last := followed.Load(); last != nil && time.Since(*last) < followingFor {
			return nil
		}
		now, err := time.Now(), f.Tip.Now().Require(tip.Following)
		if err == nil {
			followed.Store(&now)
		}
		return err
	}
	f.parted, f.part = context.WithCancel(context.Background())
	f.lag.lags = func() bool { return f.Tip.Now().Lags() }
	f.lag.dismiss(f.parted)
	return f, nil
}

// Run lasts until ctx ends, which must be after [Front.AnswerAll].
func (f *Front) Run(ctx context.Context) {
	var draining sync.WaitGroup
	defer draining.Wait()
	draining.Go(func() { f.drainLeftovers(ctx) })
	draining.Go(func() { f.watchBlocks(ctx) })
	defer f.endRound()
	defer f.part()
	for parting := f.parted.Done(); ctx.Err() == nil; {
		// A block answers nobody until it is vouched for. To wake thousands at its commit would only hold up the next proposal.
		vouched := f.Tip.NextVouched()
		f.watchLag()
		f.endRound()
		select {
		case <-vouched:
		case <-time.After(min(max(idleRound, time.Duration(f.unanswered.Load())*restPerWaiter), longestRound)):
		case <-parting:
			parting = nil
		case <-ctx.Done():
		}
	}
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
