package signer

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"

	changeover "example.org/changeover/x/changeover/types"
)

// Delegate has the signer let another key send its heartbeats. The height must
// be decided: the signer will sign nothing more at it.
//
// A key that is voting has usually moved on to the next height by now, and a
// signer takes a request to go back for an attack. Then it is asked between
// this height and the next, and the last delegation is returned, if there is one.
func (g *Guard) Delegate(to crypto.PubKey, decided int64) (*changeover.Delegation, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.delegate = to
	err := g.delegateAt(decided)
	return g.delegation, err
}

// delegateAt meets a request that waits, unless the key has passed that height.
func (g *Guard) delegateAt(decided int64) error {
	if g.delegate == nil || decided < 1 {
		return nil
	}
	delegation, err := g.delegateTo(g.delegate, decided)
	if delegation != nil || err != nil {
		// A signer that no longer signs is not ready, whatever it signed before.
		g.delegate, g.delegation = nil, delegation
	}
	return err
}

// delegateTo returns nothing if the key has passed the height.
func (g *Guard) delegateTo(to crypto.PubKey, decided int64) (*changeover.Delegation, error) {
	delegation := &changeover.Delegation{Key: to.Bytes(), Height: decided, Time: time.Now().UTC()}
	proposal := delegation.Proposal()
	at := proposalPosition(proposal)
	if !at.after(g.judge.remembered) {
		return nil, nil
	}
	if err := g.judge.permit(at); err != nil {
		return nil, fmt.Errorf("%w: %w", errWithheld, err)
	}
	if err := g.signer.SignProposal(g.chainID, proposal); err != nil {
		return nil, fmt.Errorf("the signer would not delegate heartbeats: %w", err)
	}
	g.judge.signed(at)
	delegation.Time, delegation.Signature = proposal.Timestamp, proposal.Signature
	return delegation, nil
}

// beforeSigning is the moment between two heights. Consensus signs at one only
// when the one before is decided, and a failure here must not cost it the vote.
func (g *Guard) beforeSigning(height int64) {
	g.seekWarrant(height - 1)
	_ = g.delegateAt(height - 1)
}
