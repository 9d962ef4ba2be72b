package signer

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	changeover "example.org/changeover/x/changeover/types"
)

// Grant has the signer let another key send its heartbeats. The height must
// be decided: the signer will sign nothing more at it.
//
// A key that is voting has usually moved on to the next height by now, and a
// signer takes a request to go back for an attack. Then it is asked between
// this height and the next, and the last grant is returned, if there is one.
func (g *Guard) Grant(to crypto.PubKey, decided int64) (*changeover.HeartbeatKeyGrant, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seekWarrant(decided) // first, so that a validator is not counted as ready while it can take no part in a quorum probe
	g.grantee = to
	err := g.grantAt(decided)
	return g.grant, err
}

// grantAt meets a request that waits, unless the key has passed that height.
func (g *Guard) grantAt(decided int64) error {
	if g.grantee == nil || decided < 1 {
		return nil
	}
	grant, err := g.grantTo(g.grantee, decided, forHeartbeats)
	if grant != nil || err != nil {
		// A signer that no longer signs is not ready, whatever it signed before.
		g.grantee, g.grant = nil, grant
	}
	return err
}

// grantTo returns nothing if the key has passed the height.
func (g *Guard) grantTo(to crypto.PubKey, decided int64, what purpose) (*changeover.HeartbeatKeyGrant, error) {
	grant := &changeover.HeartbeatKeyGrant{Key: to.Bytes(), Height: decided, Time: time.Now().UTC()}
	proposal := grant.Proposal()
	if !proposalPosition(proposal).after(g.policy.remembered) {
		return nil, nil
	}
	if err := g.signStandIn(what, proposal, decided+1); err != nil {
		return nil, err
	}
	grant.Time, grant.Signature = proposal.Timestamp, proposal.Signature
	return grant, nil
}

// signStandIn signs a proposal that stands for something else: see [changeover.HeartbeatKeyGrant.Proposal].
func (g *Guard) signStandIn(what purpose, proposal *cmtproto.Proposal, undecided int64) error {
	if err := g.policy.rule(what, proposalPosition(proposal)); err != nil {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	if err := g.askSigner(); err != nil {
		return fmt.Errorf("the signer has yet to say whether it is the holder's: %w", err)
	}
	if err := g.prepare(undecided); err != nil { // the sign state is about to be newer than anything that peers can show
		return err
	}
	if err := g.signer.SignProposal(g.chainID, proposal); err != nil {
		return fmt.Errorf("the signer would not grant a heartbeat key: %w", err)
	}
	g.policy.signed(proposalPosition(proposal))
	g.memo.noteSigned(proposalPosition(proposal))
	return nil
}

// beforeSigning is the moment between two heights. Consensus signs at one only
// when the one before is decided, and a failure here must not cost it the vote.
func (g *Guard) beforeSigning(height int64) {
	g.policy.reviewWarrant(g.view) // here, so that a vote follows at once: see [Guard.askSigner]
	g.seekWarrant(height - 1)
	g.claim(height - 1)
	_ = g.grantAt(height - 1)
}
