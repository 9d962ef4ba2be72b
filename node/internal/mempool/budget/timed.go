package budget

import (
	"bytes"
	"context"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// Timed is an application that tells a budget how long each block has taken it.
type Timed struct {
	abci.Application
	budget *Budget

	// Only consensus uses these. judged is the hash of the last proposal, and took is the time of that or of the decided block.
	judged []byte
	size   int
	took   time.Duration

	mu sync.Mutex
	// began and ended are of that proposal's execution during the vote. Each is zero until then.
	began, ended time.Time
}

// Time wraps an application.
func (b *Budget) Time(app abci.Application) *Timed { return &Timed{Application: app, budget: b} }

// Ahead is called as the application begins to execute a proposal during the vote, and done as that ends.
func (t *Timed) Ahead() (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.ended = time.Now(), time.Time{}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.ended = time.Now()
	}
}

// ProcessProposal implements abci.Application.
func (t *Timed) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	t.takeAhead()
	began := time.Now()
	defer func() { t.judged, t.took = req.Hash, time.Since(began) }()
	return t.Application.ProcessProposal(ctx, req)
}

// takeAhead returns for how long the proposal has been executed so far, and forgets that.
func (t *Timed) takeAhead() (took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.began.IsZero():
	case t.ended.IsZero():
		took = time.Since(t.began)
	default:
		took = t.ended.Sub(t.began)
	}
	t.began = time.Time{}
	return took
}

// FinalizeBlock implements abci.Application.
func (t *Timed) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if t.took += t.takeAhead(); !bytes.Equal(req.Hash, t.judged) {
		t.took = 0
	}
	t.size = 0
	for _, tx := range req.Txs {
		t.size += len(tx)
	}
	began := time.Now()
	defer func() { t.took += time.Since(began) }()
	return t.Application.FinalizeBlock(ctx, req)
}

// Commit implements abci.Application.
func (t *Timed) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	began := time.Now()
	defer func() { t.budget.Ran(t.size, t.took+time.Since(began)) }()
	return t.Application.Commit(ctx, req)
}
