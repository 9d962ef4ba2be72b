package mempool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/tip"
)

// Mode is how long a client would wait.
type Mode int

// The modes.
const (
	// Sync waits for the node's [Proof].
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
	// So are these.
	Rest      cmttypes.Txs
	FullBatch bool
	Place     *Place
}

// An Answer has a code.
type Answer struct {
	Check abci.ResponseCheckTx
	// Run is the transaction's result. It is nil unless the mode is [Commit], or that was at hand.
	Run *abci.TxResult
}

// begin returns once a transaction is in the backend, or has been refused, so that the client's next can follow it.
// answer must be called once, and waits for the rest.
func (f *Front) begin(ctx context.Context, r Request) (answer func() (*Answer, error), refusal error) {
	b := &broadcast{Front: f, Request: r}
	bounded, cancel := untilTooLate(ctx, r.Since)
	defer cancel()
	b.begin(bounded, f.open(f.proofFor(r.Mode)))
	return func() (*Answer, error) { return b.answer(ctx) }, b.refusal
}

// begin is told why the node is not open, if it is not.
func (b *broadcast) begin(ctx context.Context, closed error) {
	b.unanswered.Add(1)
	if b.refusal, b.unread = closed, closed != nil; b.unread {
		return
	}
	if b.key = b.Tx.Key(); b.Mode == Commit {
		b.Blocks.watch(b.key)
	}
	b.refusal = b.admit(ctx)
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
	ctx, cancel := context.WithDeadline(ctx, b.Since.Add(b.patience()))
	defer cancel()
	answer, err := b.await(ctx, b.refusal)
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
	return isTurnedAway(b.refusal) && !b.custody.has(b.key) && b.Ledger.mayPlainlyRun(b.Tx, b.Tip.Last().Height)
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

// open lets a node that has once caught up take transactions while it lags, if a peer's receipt will do.
func (f *Front) open(proof Proof) error {
	switch {
	case f.stopping.Load():
		return errStopping
	case !f.awaitRestored(): // the client's transaction may follow one of those
		return cmp.Or(f.Tip.Now().Require(tip.Following), errStarting)
	case proof != ByReceipt:
		return f.Tip.Now().Require(tip.Following)
	}
	return nil
}

// awaitRestored waits only once the node has caught up. It then says that it is ready, and [Front.tend] may be a round behind.
func (f *Front) awaitRestored() bool {
	if f.restored.Load() {
		return true
	}
	for began := time.Now(); !f.restored.Load() && time.Since(began) < restoreWait && f.Tip.Now().Standing >= tip.Following; {
		time.Sleep(idleRound / 10)
	}
	return f.restored.Load() && !f.stopping.Load()
}

func (f *Front) proofFor(mode Mode) Proof {
	if mode == Commit || mode == Hasty && f.Proof != ByCheck {
		return ByBlock
	}
	return f.Proof
}

// A broadcast is a request that is under way.
type broadcast struct {
	*Front
	Request
	key cmttypes.TxKey
	// refusal is the backend's or, if the transaction is unread, the front end's own.
	refusal error
	unread  bool
	// kept is nil unless a receipt is being sought, for this and for all that must run before it.
	kept *custody.Entry
	// before is the request's last call, or nil. told is nil unless this one has been turned away.
	before *broadcast
	told   error
	// stepAside is nil unless a client's next call may be waiting for this one.
	stepAside func()
}

// withdraw undoes a begin that has admitted nothing.
func (b *broadcast) withdraw() {
	if b.unanswered.Add(-1); b.Mode == Commit {
		b.Blocks.unwatch(b.key)
	}
}

func (b *broadcast) admit(ctx context.Context) error {
	if b.Blocks.ranAt(b.key) > 0 {
		return nil
	}
	held := b.Backend.Holds(b.key)
	isNew := !held && !b.custody.has(b.key)
	if !held {
		err := b.offer(ctx)
		if err != nil && (errors.As(err, new(Refusal)) || !b.custody.owes(b.key)) {
			return err
		}
	}
	if last := b.Tip.Last(); held && !b.Ledger.mayPlainlyRun(b.Tx, last.Height) { // a backend may not recheck
		if fate := b.Ledger.fateOf(b.Ledger.termsOf(b.Tx), last); fate.end != nil {
			return fate.end
		}
	}
	b.seekReceipt()
	b.custody.locked(func(book *custody.Book) {
		if b.kept == nil {
			book.Keep(b.Tx, b.key, b.now())
		}
		if isNew {
			book.Introduce(b.key)
		}
	})
	return nil
}

func (b *broadcast) seekReceipt() {
	if b.kept == nil && b.proofFor(b.Mode) == ByReceipt && b.Peers != nil {
		b.kept = b.keepWithPredecessors(b.Tx, b.key)
	}
}

func (b *broadcast) await(ctx context.Context, refusal error) (*Answer, error) {
	if refusal != nil && b.Blocks.ranAt(b.key) == 0 {
		return b.refuse(ctx, refusal)
	}
	if b.kept != nil {
		b.custody.clients.Add(1)
		defer b.custody.clients.Add(-1)
	}
	for first := true; ; first = false {
		round := *b.round.Load()
		held := b.Blocks.ranAt(b.key) == 0 && b.Backend.Holds(b.key) // before the look at blocks, which take it from the backend after they have run it
		if height := b.Blocks.ranAt(b.key); height > 0 && (b.Mode != Commit || b.Blocks.runOf(b.key) != nil) {
			return b.ranAnswer(ctx, b.Mode, height, b.Blocks.runOf(b.key))
		} else if height > 0 { // before this call, so only the index has its result
			if b.Tip.Await(ctx, height) != nil {
				return nil, errNoBlock
			}
			return b.refuse(ctx, ErrSeen)
		}
		var safe <-chan struct{}
		switch {
		case b.proofFor(b.Mode) == ByCheck:
			return &Answer{}, nil
		case b.Mode == Hasty:
			return nil, errOnlyKept
		case !held && !first:
			if answer, err := b.afterLeaving(ctx); answer != nil || err != nil {
				return answer, err
			}
		}
		if b.seekReceipt(); b.kept != nil {
			if safe = b.custody.unsafeAmong(b.kept, b.neededReceipt()); safe == nil {
				return &Answer{}, nil
			}
		}
		select {
		case <-safe:
		case <-round:
		case <-ctx.Done():
			return nil, errNoBlock
		}
		if b.kept != nil && b.custody.find(b.key, anyEntry) != b.kept {
			b.kept = nil
		}
	}
}

func (b *broadcast) refuse(ctx context.Context, cause error) (*Answer, error) {
	switch answer, err := b.verdict(ctx, b.Request, cause); {
	case answer != nil || err != nil:
		return answer, err
	case errors.Is(cause, copies.ErrCopied):
		return nil, cause
	case b.Blocks.ranAt(b.key) > 0: // and its result is wanted
		return nil, errUnsearched
	case b.custody.has(b.key) || b.Backend.Holds(b.key): // from an earlier call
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
	if cause := b.custody.refusalOf(b.key); cause != nil {
		return nil, explained{errDropped, cause}
	}
	return nil, nil
}

// keepWithPredecessors takes a waiting transaction into custody, after all that waits before it: without those it could never run.
// It returns nil if it cannot, or if validators are not known to take them all, and then only a block will do.
func (f *Front) keepWithPredecessors(tx cmttypes.Tx, key cmttypes.TxKey) *custody.Entry {
	if len(tx) > custody.Largest || !f.Prices.Met(tx) || mayNotOutliveAnUpgrade(tx) {
		return nil
	}
	predecessors, known := f.predecessors(tx, key)
	if !known {
		return nil
	}
	var after []*custody.Entry
	for _, earlier := range predecessors {
		e := f.custody.find(earlier.Hash(), (*custody.Entry).HasClient)
		if e == nil {
			if e = f.keepWithPredecessors(earlier.Tx, earlier.Hash()); e == nil {
				return nil
			}
		}
		after = append(after, e)
	}
	return f.custody.ask(tx, key, custody.Asked, after, f.now())
}

// predecessors is [Tracer.Predecessors] for any backend.
func (f *Front) predecessors(tx cmttypes.Tx, key cmttypes.TxKey) (waiting []Offer, known bool) {
	if tracer, can := f.Backend.(Tracer); can {
		if waiting, known = tracer.Predecessors(key); known {
			return waiting, true
		}
	}
	t := f.Ledger.termsOf(tx)
	for _, c := range t.claims {
		if c.Sequence == 0 {
			continue
		}
		if earlier := f.Backend.Claimant(Claim{c.Account, c.Sequence - 1}); earlier != nil {
			waiting = append(waiting, Offer{Tx: earlier})
		} else if next, err := f.Ledger.sequence(c.Account, f.Tip.Last().Height); err != nil || next != c.Sequence {
			return nil, false
		}
	}
	return waiting, t.traceable()
}
