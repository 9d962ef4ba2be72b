package mempool

import (
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
)

// Mode is how long a client would wait.
type Mode int

// The modes.
const (
	// Sync waits for the block.
	Sync Mode = iota
	// Async waits for that too, but not for room, or for the signer's earlier transactions.
	Async
	// Commit waits for the transaction's result.
	Commit
	// Hasty looks for the block by itself, and so would rather have an error that says "kept" than wait.
	Hasty
)

// A Request is a client's broadcast.
type Request struct {
	Tx   cmttypes.Tx
	From fair.Client
	Mode Mode
	// Since is when it came. Its wait to get in runs from then, or from Renewed if that is set.
	Since, Renewed time.Time
	// Patient is [Offer.Patient].
	Patient bool
	// Rest is [Offer.Rest].
	Rest cmttypes.Txs
	// Seat ends when it may no longer wait for a block: see [fair.TakeSeat]. If it is nil, it always may.
	Seat context.Context
}

func (r *Request) isSeated() bool { return r.Seat == nil || r.Seat.Err() == nil }

// An Answer has a code.
type Answer struct {
	Check abci.ResponseCheckTx
	// Run is the transaction's result. It is nil unless the mode is [Commit], or that was at hand.
	Run *abci.TxResult
}

// begin returns once a transaction is in the backend, or has been refused, so that the client's next can follow it.
// answer must be called once, and waits for the rest.
func (f *Front) begin(ctx context.Context, r Request) (answer func() (*Answer, error), refusal error) {
	b := &broadcast{Front: f, Request: r, passage: &passage{txs: cmttypes.Txs{r.Tx}, crowded: !r.isSeated()}}
	bounded, cancel := untilTooLate(ctx, r.Since)
	defer cancel()
	b.begin(bounded, f.open(r.Mode))
	return func() (*Answer, error) { return b.answer(ctx) }, b.refusal
}

// begin is told why the node is not open, if it is not.
func (b *broadcast) begin(ctx context.Context, closed error) {
	defer b.passage.next()
	b.unanswered.Add(1)
	if b.refusal, b.unread = closed, closed != nil; b.unread {
		return
	}
	if b.key = b.Tx.Key(); b.Mode == Commit {
		b.Blocks.watch(b.key)
	}
	if b.refusal = b.admit(ctx); b.refusal == nil {
		trace.Tx(trace.Came, b.key, trace.At(b.Since))
		trace.Tx(trace.Admitted, b.key, trace.Now())
	}
}

func (b *broadcast) answer(ctx context.Context) (*Answer, error) {
	defer b.unanswered.Add(-1)
	if b.unread {
		return nil, b.notRead(b.Tx, b.refusal)
	}
	switch height := b.Blocks.ranAt(b.key); {
	case b.Mode == Commit:
		defer b.Blocks.unwatch(b.key)
	case height > 0 && height <= b.Tip.Vouched(): // as for most of a batch, and for what is sent again
		return &Answer{}, nil
	case height == 0 && b.isPlainlyTurnedAway():
		return nil, b.turnedAway()
	}
	ctx, cancel := lazy.Until(ctx, b.Since.Add(b.patience()))
	defer cancel()
	answer, err := b.await(ctx)
	if b.Mode == Commit && errors.Is(err, errNoBlock) {
		err = errNoCommit
	}
	return answer, err
}

// patience is how long after its coming a request must be answered.
func (b *broadcast) patience() time.Duration {
	if b.Mode == Commit {
		return b.CommitWait
	}
	return b.Wait
}

// isPlainlyTurnedAway spares an overloaded node a [Front.verdict], which would decode all that it has no room for.
func (b *broadcast) isPlainlyTurnedAway() bool {
	return b.refusal == errFlooded || isTurnedAway(b.refusal) && b.Ledger.mayPlainlyRun(b.Tx, b.Tip.Last().Height) //nolint:errorlint // it is never wrapped
}

// turnedAway is the very error of the call before, if that was for the same cause, so that a batch's is worded once.
func (b *broadcast) turnedAway() error {
	if b.before != nil && b.before.told != nil && errors.Is(b.refusal, b.before.refusal) {
		b.told = b.before.told
	} else {
		b.told = fmt.Errorf("%w", b.notKept(b.refusal))
	}
	return b.told
}

// open says why the node takes no broadcast of a mode just now, or returns nil.
func (f *Front) open(mode Mode) error {
	waitsLong := (mode == Sync || mode == Async) && !f.AnswersAtCheck
	switch {
	case f.stopping.Load():
		return errStopping
	case waitsLong && f.OutwaitsPartition && f.lag.caughtUp.Load() && !f.lag.lagging.Load():
		return nil
	}
	return f.behind()
}

// A broadcast is a request that is under way.
type broadcast struct {
	*Front
	Request
	key     cmttypes.TxKey
	passage *passage
	// refusal is the backend's or, if the transaction is unread, the front end's own.
	refusal error
	unread  bool
	// hasWaited is set once it has been postponed.
	hasWaited bool
	// before is the request's last call, or nil. told is nil unless this one has been turned away.
	before *broadcast
	told   error
	// stepAside is nil unless a client's next call may be waiting for this one.
	stepAside func()
}

func (b *broadcast) admit(ctx context.Context) error {
	if b.Blocks.ranAt(b.key) > 0 {
		return nil
	}
	if !b.Backend.Holds(b.key) {
		return b.offer(ctx)
	}
	if last := b.Tip.Last(); !b.Ledger.mayPlainlyRun(b.Tx, last.Height) { // a backend may not recheck
		return b.Ledger.fateOf(b.Ledger.termsOf(b.Tx), last).end
	}
	return nil
}

// await returns once a block has run the transaction, or none will by way of this node.
func (b *broadcast) await(ctx context.Context) (*Answer, error) {
	if b.refusal != nil && b.Blocks.ranAt(b.key) == 0 {
		return b.refuse(ctx, b.refusal)
	}
	for first := !b.hasWaited; ; first = false {
		round := b.waiting.current()
		held := b.Backend.Holds(b.key) // before the look at blocks, which take it from the backend after they have run it
		switch height := b.Blocks.ranAt(b.key); {
		case height > 0:
			return b.afterBlock(ctx, height)
		case first && b.Mode == Hasty && !b.AnswersAtCheck:
			return nil, errOnlyKept
		case first && b.Mode != Commit && (b.AnswersAtCheck || isRelay(b.Tx)):
			return &Answer{}, nil
		case !first && !held:
			if answer, err := b.afterLeaving(ctx); answer != nil || err != nil {
				return answer, err
			}
		}
		if !b.isSeated() {
			return nil, errNoSeat
		} else if !b.awaitNews(ctx, round) && b.Blocks.ranAt(b.key) == 0 {
			return nil, errNoBlock
		}
	}
}

// afterBlock is for a transaction that the block at a height has run.
func (b *broadcast) afterBlock(ctx context.Context, height int64) (*Answer, error) {
	if run := b.Blocks.runOf(b.key); run != nil || b.Mode != Commit {
		return b.ranAnswer(ctx, b.Request, height, run)
	}
	if b.Tip.Await(ctx, height) != nil {
		return nil, errNoBlock
	}
	return b.refuse(ctx, ErrSeen) // it ran before this call, so only the index has its result
}

func (b *broadcast) refuse(ctx context.Context, cause error) (*Answer, error) {
	switch answer, err := b.verdict(ctx, b.Request, cause); {
	case answer != nil || err != nil:
		return answer, err
	case errors.Is(cause, copies.ErrCopied):
		return nil, cause
	case b.Blocks.ranAt(b.key) > 0: // and its result is wanted
		return nil, errUnsearched
	case isTurnedAway(cause) && b.Backend.Holds(b.key): // by way of a peer, since this call was refused
		return nil, errNoBlock
	case b.Backend.Holds(b.key): // from an earlier call
		return nil, explained{errDropped, cause}
	default:
		return nil, b.notKept(cause)
	}
}

// afterLeaving is for a transaction that the backend has let go of, though no block has run it. It returns nothing if there is still hope.
func (b *broadcast) afterLeaving(ctx context.Context) (*Answer, error) {
	if answer, err := b.verdict(ctx, b.Request, nil); answer != nil || err != nil {
		return answer, err
	}
	cause := b.Backend.Admit(ctx, Offer{Tx: b.Tx, Key: b.key, From: b.From, Since: b.Since})
	if refused := cause != nil && !errors.Is(cause, ErrFull) && ctx.Err() == nil; refused && b.Blocks.ranAt(b.key) == 0 {
		return nil, explained{errDropped, cause}
	}
	return nil, nil
}
