package evidence

import (
	"context"
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtevidence "github.com/cometbft/cometbft/evidence"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Honest validators can disagree about three kinds of evidence: what is older than a node's headers, what has been committed, and
// what has expired. The node abstains from those: it does not propose them or prevote for them, and it accepts a block that
// carries one once more than two-thirds of the voting power has. Evidence that is false still makes a block invalid.
var (
	errNoHeader  = errors.New("it is older than this node's headers")
	errCommitted = errors.New("an earlier block has it")
	errExpired   = errors.New("it has expired")
)

func (p *Pool) objectionTo(evidence cmttypes.Evidence, state comet.State) error {
	offence := evidence.Height()
	if offence < state.InitialHeight || offence > state.LastBlockHeight {
		return nil // there is no such block, as CometBFT's pool will find
	}
	meta := p.db.blocks().LoadBlockMeta(offence)
	if meta == nil {
		return errNoHeader
	}
	if cmtevidence.IsEvidenceExpired(state.LastBlockHeight, state.LastBlockTime, offence, meta.Header.Time, state.ConsensusParams.Evidence) {
		return errExpired
	}
	if has, err := p.db.Has(keyOf(committed, evidence)); !has {
		return err
	}
	return errCommitted
}

// sift leaves out the pieces from which the node abstains, and says why it does from the last of them.
func (p *Pool) sift(list []cmttypes.Evidence) (rest []cmttypes.Evidence, objection error) {
	if len(list) == 0 {
		return list, nil
	}
	state, err := p.db.states.Load()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(list), func(evidence cmttypes.Evidence) bool {
		err := p.objectionTo(evidence, state)
		if err != nil {
			objection = err
		}
		return err != nil
	}), objection
}

// CheckEvidence is asked about each block, by consensus and by block sync.
func (p *Pool) CheckEvidence(list cmttypes.EvidenceList) error {
	rest, objection := p.sift(list)
	p.objection.Store(&objection)
	return p.EvidencePool.CheckEvidence(rest)
}

// PendingEvidence is what the node proposes, and a size that it does not exceed.
func (p *Pool) PendingEvidence(maxBytes int64) ([]cmttypes.Evidence, int64) {
	list, size := p.EvidencePool.PendingEvidence(maxBytes)
	list, _ = p.sift(list)
	return list, size
}

// Abstain has the node prevote nil on a proposal with such evidence.
func (p *Pool) Abstain(app abci.Application) abci.Application { return abstainer{app, p} }

type abstainer struct {
	abci.Application
	pool *Pool
}

// ProcessProposal is called just after the pool has been asked about the proposal's evidence, by the same goroutine.
func (a abstainer) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if objection := a.pool.objection.Swap(nil); objection != nil && *objection != nil {
		a.pool.log.Info("Not voting for a proposal, because of its evidence", "height", req.Height, "reason", *objection)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil //nolint:nilerr // an error would stop consensus
	}
	return a.Application.ProcessProposal(ctx, req)
}
