package evidence

import (
	"context"
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/recent"
	"example.org/changeover/x/changeover/types"
)

// mostPending is how many of one key's offences wait for a block at a time. Whoever holds the key can make one for each height.
const mostPending = 4

var (
	errNothingNew = errors.New("the node has other evidence of this offence")
	errTooMany    = errors.New("other evidence against this validator is waiting for a block: send this again once that is committed")
)

// An offence is what all the variants of a piece have in common.
type offence struct {
	offender string
	signedAt int64
	header   bool // it signed a false header, and not two votes
}

func offencesIn(evidence cmttypes.Evidence) (all []offence) {
	switch e := evidence.(type) {
	case *cmttypes.DuplicateVoteEvidence:
		return []offence{{string(e.VoteA.ValidatorAddress), e.Height(), false}}
	case *cmttypes.LightClientAttackEvidence:
		for _, signer := range e.ByzantineValidators {
			all = append(all, offence{string(signer.Address), e.ConflictingBlock.Height, true})
		}
	}
	if all == nil { // an amnesia attack accuses nobody
		return []offence{{"", evidence.Height(), true}}
	}
	return all
}

// offences are those that the node has evidence of. One that it forgets, as in a restart, costs the chain one more piece.
type offences struct {
	pending   map[string]cmttypes.Evidence // by its key
	committed *recent.Set[offence]
}

func newOffences() offences {
	return offences{map[string]cmttypes.Evidence{}, recent.New[offence](cmttypes.MaxVotesCount)}
}

// want fails unless a piece tells of a new offence, by somebody who has room for one.
func (o offences) want(evidence cmttypes.Evidence) error {
	waiting := map[string][]offence{}
	for _, piece := range o.pending {
		for _, one := range offencesIn(piece) {
			waiting[one.offender] = append(waiting[one.offender], one)
		}
	}
	refusal := errNothingNew
	for _, one := range offencesIn(evidence) {
		switch others := waiting[one.offender]; {
		case o.committed.Has(one) || slices.Contains(others, one):
		case len(others) >= mostPending:
			refusal = errTooMany
		default:
			return nil
		}
	}
	return refusal
}

// spent lists the pending pieces whose offences have all been punished, by a variant or by a report. Peers would never take them.
func (p *poolDB) spent() (list cmttypes.EvidenceList) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, piece := range p.known.pending {
		if !slices.ContainsFunc(offencesIn(piece), func(one offence) bool { return !p.known.committed.Has(one) }) {
			list = append(list, piece)
		}
	}
	return list
}

// FinalizeBlock notes the offences that the module has taken from transactions.
func (a abstainer) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	// Free transactions end a block, so payments need not be read.
	for i := len(req.Txs) - 1; err == nil && i >= 0 && types.IsHeartbeatTx(req.Txs[i]); i-- {
		if report := types.DoubleVoteIn(req.Txs[i]); report != nil && res.TxResults[i].IsOK() {
			if vote, _, malformed := report.Votes(); malformed == nil {
				a.pool.db.known.committed.Add(offence{string(vote.ValidatorAddress), vote.Height, false})
			}
		}
	}
	return res, err
}

// AddEvidence serves broadcast_evidence. A variant succeeds, as a copy does, since its offence will be punished.
func (p *Pool) AddEvidence(evidence cmttypes.Evidence) error {
	err := p.db.want(evidence)
	if err == nil {
		err = p.EvidencePool.AddEvidence(evidence)
	}
	if errors.Is(err, errNothingNew) {
		return nil
	}
	return err
}

// Reactor keeps from CometBFT's reactor what the node would not keep. It would verify and log each piece, and drop an honest peer for some.
func (p *Pool) Reactor(stock p2p.Reactor) p2p.Reactor { return reactor{stock, p} }

type reactor struct {
	p2p.Reactor
	pool *Pool
}

func (r reactor) Receive(e p2p.Envelope) {
	pieces := e.Message.(*cmtproto.EvidenceList).Evidence
	for i := 0; i < len(pieces) && e.Src.IsRunning(); i++ {
		if evidence, malformed := cmttypes.EvidenceFromProto(&pieces[i]); malformed != nil || r.pool.welcomes(evidence) {
			e.Message = &cmtproto.EvidenceList{Evidence: pieces[i : i+1]}
			r.Reactor.Receive(e)
		}
	}
}

func (p *Pool) welcomes(evidence cmttypes.Evidence) bool {
	if p.db.want(evidence) != nil {
		return false
	}
	_, objection := p.sift([]cmttypes.Evidence{evidence})
	return objection == nil
}
