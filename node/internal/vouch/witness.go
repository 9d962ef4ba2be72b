// Package vouch tells the tip when a block's outcome may be served: its state, results and events.
//
// Votes sign a block, and not what comes of it. That is in the next header, a whole block later, or never if the chain stalls.
// So each validator also signs the outcome as soon as it has executed the block. Whichever quorum comes first will do.
package vouch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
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

	executed atomic.Pointer[execution]
	news     chan struct{}

	mu    sync.Mutex
	peers map[p2p.Peer]*peer
}

// Attest signs as the node's consensus key.
type Attest = func(text []byte) (changeover.Attestation, error)

// New keeps its note in file.
func New(chainID string, chain *tip.Tip, file string, configured func(p2p.ID) bool) *Witness {
	return &Witness{chainID: chainID, tip: chain, file: file, configured: configured, news: make(chan struct{}, 1), peers: map[p2p.Peer]*peer{}}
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
	w.executed.Store(&execution{req.Height, res.AppHash, resultsHash, res.ValidatorUpdates, res.ConsensusParamUpdates})
	w.tip.Executed(req.Height)
	wait.Ring(w.news)
	return res, nil
}

// Executed is the last block whose outcome the node may have signed, or 0.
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
	last := &execution{state.LastBlockHeight, state.AppHash, func() []byte { return state.LastResultsHash }, results.GetValidatorUpdates(), results.GetConsensusParamUpdates()}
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
	var count *tally
	var tellAt time.Time
	for {
		if last := w.executed.Load(); last != nil && (count == nil || count.height != last.height) {
			count = w.open(last)
		}
		if count != nil && w.gather(count) {
			w.tip.Vouch(count.height)
			_, _ = note.WriteAt(count.outcome, 0)
		}
		again := retry
		switch {
		case count == nil:
		case time.Now().Before(tellAt):
			again = time.Until(tellAt)
		default:
			if w.tell(count); count.done() {
				again = idle
			}
			tellAt = time.Now().Add(max(pause, 2*mux.Gathering(count.validators.Size(), w.tip.StandsBy())))
		}
		select {
		case <-w.news:
		case <-time.After(again):
		case <-ctx.Done():
			return
		}
	}
}

// open returns nil if the node has already gone on from that block.
func (w *Witness) open(last *execution) *tally {
	switch state, err := w.states.Load(); {
	case err != nil || state.LastBlockHeight > last.height:
		return nil
	case state.LastBlockHeight == last.height:
		return newTally(w.chainID, last.height, w.text(last), state.LastValidators)
	default: // CometBFT saves its state after the commit
		return newTally(w.chainID, last.height, w.text(last), state.Validators)
	}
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
