package guard

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"

	changeover "changeover/x/changeover/types"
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
	delegation := &changeover.Delegation{Key: g.delegate.Bytes(), Height: decided, Time: time.Now().UTC()}
	proposal := delegation.Proposal()
	at := proposalPosition(proposal)
	if !at.after(g.judge.remembered) {
		return nil
	}
	// A signer that no longer signs is not ready, whatever it signed before.
	g.delegate, g.delegation = nil, nil
	if err := g.judge.permit(at); err != nil {
		return fmt.Errorf("withheld by the signing guard: %w", err)
	}
	if err := g.signer.SignProposal(g.chainID, proposal); err != nil {
		return fmt.Errorf("the signer would not delegate heartbeats: %w", err)
	}
	g.judge.signed(at)
	delegation.Time, delegation.Signature = proposal.Timestamp, proposal.Signature
	g.delegation = delegation
	return nil
}

// beforeSigning is the moment between two heights. Consensus signs at one only
// when the one before is decided, and a failure here must not cost it the vote.
func (g *Guard) beforeSigning(height int64) { _ = g.delegateAt(height - 1) }
