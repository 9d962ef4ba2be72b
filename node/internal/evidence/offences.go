package evidence

import (
	"context"
	"encoding/hex"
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
	answered  map[string][]types.QueryAnsweredResponse // by offender
}

func newOffences() offences {
	return offences{map[string]cmttypes.Evidence{}, recent.New[offence](cmttypes.MaxVotesCount), map[string][]types.QueryAnsweredResponse{}}
}

// isPunished is given the height of the offence's piece, which for a false header is the one that the client trusted.
func (o offences) isPunished(one offence, height int64) bool {
	return o.committed.Has(one) ||
		slices.ContainsFunc(o.answered[one.offender], func(a types.QueryAnsweredResponse) bool { return a.FirstHeight <= height && height <= a.LastHeight })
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
		case o.isPunished(one, evidence.Height()) || slices.Contains(others, one):
		case len(others) >= mostPending:
			refusal = errTooMany
		default:
			return nil
		}
	}
	return refusal
}

// spent lists the pending pieces whose offences have all been punished, by another piece or by a report. Peers would never take them.
func (p *poolDB) spent() (list cmttypes.EvidenceList) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, piece := range p.known.pending {
		if !slices.ContainsFunc(offencesIn(piece), func(one offence) bool { return !p.known.isPunished(one, piece.Height()) }) {
			list = append(list, piece)
		}
	}
	return list
}

// Commit asks the module about the pending pieces, since it punishes a key once for many heights, and on reports that are in no block's evidence.
func (a abstainer) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := a.Application.Commit(ctx, req)
	if err != nil {
		return res, err
	}
	db := a.pool.db
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, piece := range db.known.pending {
		for _, one := range offencesIn(piece) {
			if db.known.isPunished(one, piece.Height()) {
				continue
			}
			heights := a.answered(ctx, one.offender, piece.Height())
			if heights.LastHeight == 0 {
				break
			}
			db.known.answered[one.offender] = append(db.known.answered[one.offender], heights)
		}
	}
	return res, nil
}

// answered gives no heights if the module cannot say, as on a chain that has yet to adopt it.
func (a abstainer) answered(ctx context.Context, offender string, height int64) (heights types.QueryAnsweredResponse) {
	question, _ := (&types.QueryAnsweredRequest{Address: hex.EncodeToString([]byte(offender)), Height: height}).Marshal() // it cannot fail
	res, err := a.Query(ctx, &abci.RequestQuery{Path: "/changeover.v1.Query/Answered", Data: question})
	if err != nil || res.IsErr() || heights.Unmarshal(res.Value) != nil {
		return types.QueryAnsweredResponse{}
	}
	return heights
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
