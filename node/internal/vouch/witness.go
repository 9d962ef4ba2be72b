// Package vouch tells the tip when a block's outcome may be served: its state, results and events.
//
// Votes sign a block, and not what comes of it. That is in the next header, a whole block later, or never if the chain stalls.
// So each validator also signs the outcome as soon as it has executed the block. Whichever quorum comes first will do.
// Where blocks are executed while they are voted on, those signatures travel beside the votes, and cost no delay of their own.
package vouch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/tip"
	changeover "example.org/changeover/x/changeover/types"
)

const (
	// File has the last outcome that validators have signed, so that a node which restarts in a stall still serves that block.
	// It is not synced: without it, peers send the signatures again.
	File = "vouched"

	// pause gathers signatures, so that a peer is sent a few messages for each block, and not one for each validator. A large set pauses longer.
	pause = 10 * time.Millisecond
	// retry is how soon a remote signer's grant is tried again. With a quorum, only a peer that is new, or had no room, is left to tell.
	retry, idle = 100 * time.Millisecond, time.Second
)

// Witness sees each block executed, and gathers signatures on its outcome.
type Witness struct {
	chainID    string
	tip        *tip.Tip
	file       string
	configured func(p2p.ID) bool

	// These exist once CometBFT is built.
	states  comet.StateStore
	network *p2p.Switch
	self    cmttypes.Address
	attest  Attest

	// executed is the last decided block, and foreseen the first proposal that was executed at the latest height.
	executed, foreseen atomic.Pointer[execution]
	news               chan struct{}

	mu    sync.Mutex
	peers map[p2p.Peer]*link
}

// Attest signs as the node's consensus key.
type Attest = func(text []byte) (changeover.Attestation, error)

// New keeps its note in file.
func New(chainID string, chain *tip.Tip, file string, configured func(p2p.ID) bool) *Witness {
	return &Witness{chainID: chainID, tip: chain, file: file, configured: configured, news: make(chan struct{}, 1), peers: map[p2p.Peer]*link{}}
}

// Observe must be the outermost wrapper of the application, so that it sees what CometBFT does.
func (w *Witness) Observe(app abci.Application) abci.Application { return observed{app, w} }

type observed struct {
	abci.Application
	witness *Witness
}

// FinalizeBlock leaves the hashing and the exchange to go on while the block is committed.
func (o observed) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	w := o.witness
	w.tip.Executing(req.Height)
	res, err := o.Application.FinalizeBlock(ctx, req)
	if err != nil {
		w.tip.Halt()
		return res, err
	}
	txResults := res.TxResults // the store clears an empty one meanwhile
	resultsHash := sync.OnceValue(func() []byte { return cmttypes.NewResults(txResults).Hash() })
	w.executed.Store(&execution{req.Height, req.Hash, res.AppHash, resultsHash, res.ValidatorUpdates, res.ConsensusParamUpdates})
	w.tip.Executed(req.Height)
	wait.Ring(w.news)
	return res, nil
}

// Foresee takes what a proposal would come to. Signatures on that count only if the block is then decided, and comes to the very same.
// It takes one proposal for each height, since peers do not send a signature twice.
func (w *Witness) Foresee(req *abci.RequestFinalizeBlock, res *abci.ResponseFinalizeBlock) {
	if last := w.foreseen.Load(); len(res.AppHash) == 0 || last != nil && last.height == req.Height {
		return
	}
	results := cmttypes.NewResults(res.TxResults) // a copy, since the application has not finished with them
	w.foreseen.Store(&execution{req.Height, req.Hash, res.AppHash, results.Hash, res.ValidatorUpdates, res.ConsensusParamUpdates})
	wait.Ring(w.news)
}

// Executed is the last decided block whose outcome the node may have signed, or 0.
func (w *Witness) Executed() int64 {
	if last := w.executed.Load(); last != nil {
		return last.height
	}
	return 0
}

// Attach comes before anything is served. It withholds the last block of an earlier process, unless that had seen it vouched for.
func (w *Witness) Attach(node *comet.Node, states comet.StateStore, self cmttypes.Address, attest Attest) error {
	w.states, w.network, w.self, w.attest = states, comet.Own(node.Switch()), self, attest
	state, err := w.states.Load()
	if err != nil || state.LastBlockHeight == 0 {
		return err
	}
	// Only a block that a later header has vouched for can have no results: one that was fetched, or rolled back to.
	results, err := w.states.LoadLastFinalizeBlockResponse(state.LastBlockHeight)
	if err != nil {
		results, _ = w.states.LoadFinalizeBlockResponse(state.LastBlockHeight)
	}
	last := &execution{state.LastBlockHeight, state.LastBlockID.Hash, state.AppHash, func() []byte { return state.LastResultsHash }, results.GetValidatorUpdates(), results.GetConsensusParamUpdates()}
	w.executed.Store(last)
	w.tip.Executing(last.height)
	noted, _ := os.ReadFile(w.file)
	outcome := sha256.Sum256(w.text(last))
	// A state whose block the node lacks was fetched, and checked against the next header.
	if bytes.Equal(noted, outcome[:]) || node.BlockStore().LoadBlockMeta(last.height) == nil {
		w.tip.Vouch(last.height)
	}
	return nil
}

// Run lasts until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	note, _ := os.OpenFile(w.file, os.O_WRONLY|os.O_CREATE, 0o600) // a nil file only fails each write
	defer note.Close()
	var counts tallies
	var vouched *execution
	var tellAt time.Time
	for {
		counts = w.review(counts)
		if last := counts.decided; last != nil && last.done() && last.of != vouched {
			w.tip.Vouch(last.height)
			_, _ = note.WriteAt(last.note[:], 0)
			vouched = last.of
		}
		again := retry
		switch open := counts.all(); {
		case len(open) == 0:
		case time.Now().Before(tellAt):
			again = time.Until(tellAt)
		default:
			if w.tell(open); !slices.ContainsFunc(open, isShort) {
				again = idle
			}
			tellAt = time.Now().Add(max(pause, 2*mux.Gathering(open[0].validators.Size(), w.tip.StandsBy())))
		}
		if i := slices.IndexFunc(counts.all(), isShort); i >= 0 { // so that the next are verified together
			wait.Sleep(ctx, mux.Gathering(counts.all()[i].validators.Size(), false))
		}
		select {
		case <-w.news:
		case <-time.After(again):
		case <-ctx.Done():
			return
		}
	}
}

func isShort(count *tally) bool { return !count.done() }

// tallies are those of the last decided block and of a proposal for the next. Either may be nil.
// The first is still needed once the second has begun, since that proposal may never be decided.
type tallies struct{ decided, proposed *tally }

func (t tallies) all() []*tally {
	return slices.DeleteFunc([]*tally{t.decided, t.proposed}, func(count *tally) bool { return count == nil })
}

// review brings the tallies up to what the node has executed, and what peers have sent.
func (w *Witness) review(t tallies) tallies {
	decided, proposed := w.executed.Load(), w.foreseen.Load()
	if decided == nil {
		return t
	}
	if t.proposed != nil && t.proposed.height == decided.height {
		t = tallies{decided: t.proposed}
	}
	if t.decided = w.tallyOf(decided, t.decided); proposed != nil && proposed.height == decided.height+1 {
		t.proposed = w.tallyOf(proposed, t.proposed)
	} else {
		t.proposed = nil
	}
	for _, count := range t.all() {
		w.gather(count)
	}
	return t
}

// tallyOf goes on with a former tally if that is of the same outcome. It returns nil if the node has already gone on from the block.
func (w *Witness) tallyOf(e *execution, former *tally) *tally {
	if former != nil && former.of == e {
		return former
	}
	state, err := w.states.Load()
	if err != nil || state.LastBlockHeight > e.height {
		return nil
	}
	validators := state.Validators // CometBFT saves its state after the commit
	if state.LastBlockHeight == e.height {
		validators = state.LastValidators
	}
	text := w.text(e)
	count := newTally(w.chainID, e.height, e.signed(text), validators)
	if former != nil && bytes.Equal(former.outcome, count.outcome) {
		count = former
	}
	count.of, count.note = e, sha256.Sum256(text)
	return count
}

func (w *Witness) text(e *execution) []byte {
	before, _ := w.states.LoadConsensusParams(e.height) // without them, any that the block gives count as a change
	return e.text(w.chainID, before)
}

// sign does nothing if the node is no validator, or its remote signer has yet to give a grant.
func (w *Witness) sign(count *tally) {
	index, _ := count.validators.GetByAddress(w.self)
	if index < 0 || count.has.get(int(index)) {
		return
	}
	if signed, err := w.attest(count.text); err == nil {
		_ = count.add(Signature{Index: uint32(index), Signature: signed.Signature, Grant: signed.Grant}) // peers drop whoever sends a bad one
	}
}
