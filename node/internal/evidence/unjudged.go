package evidence

import (
	"context"
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
)

// A node that lacks the header of an offence can neither check the evidence nor tell whether the chain has
// had it before. Such a node abstains: it does not keep that evidence, pass it on or prevote for it, and it
// accepts a block that carries it once more than two-thirds of the voting power has.
//
// Evidence of an attack on light clients is the exception, since CometBFT checks that even when it is pending.

var errNeverPending = errors.New("this node could not check the evidence, and never kept it")

// Has calls evidence pending if the node cannot judge it. The pool then neither checks it nor adds it.
func (p *poolDB) Has(key []byte) (bool, error) {
	has, err := p.DB.Has(key)
	offence, ok := offenceOf(pending, key)
	if has || err != nil || !ok || p.blocks().LoadBlockMeta(offence) != nil {
		return has, err
	}
	state, err := p.states.Load()
	if err != nil || offence < state.InitialHeight || offence > state.LastBlockHeight {
		return false, err // there is no such block, as the pool will find
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unjudged = max(p.unjudged, offence)
	return true, nil
}

// Delete fails for evidence that was only called pending, or the pool would miscount what it has.
func (p *poolDB) Delete(key []byte) error {
	if has, err := p.DB.Has(key); err != nil {
		return err
	} else if !has {
		return errNeverPending
	}
	return p.DB.Delete(key)
}

// takeUnjudged goes by what the pool was told, since the header may have come in the meantime. A peer
// can raise the result only to a height whose header the node lacks, and it lacks all below that too.
func (p *poolDB) takeUnjudged() (height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	height, p.unjudged = p.unjudged, 0
	return height
}

// abstainer has the node prevote nil on a proposal with evidence that it has not checked.
type abstainer struct {
	abci.Application
	pool *poolDB
}

// ProcessProposal is called just after the pool has been asked about the proposal's evidence.
func (a abstainer) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	unjudged := a.pool.takeUnjudged()
	if slices.ContainsFunc(req.Misbehavior, func(m abci.Misbehavior) bool { return m.Height <= unjudged }) {
		a.pool.log.Info("Not voting for a proposal whose evidence is older than this node's headers", "height", req.Height)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return a.Application.ProcessProposal(ctx, req)
}
