package signer

import (
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"
)

// A next validator holds the old set's last block back from its own consensus until others have it too. So it must
// be able to say that it has the block while its node, and so its guard, is still at that height.

var errVotedAhead = errors.New("this key has prevoted for nothing at the new set's first height, to say that it has the block before")

// SignAhead signs a prevote for nothing at the height after one that is decided. Consensus's own requests up to that vote are
// then refused here, since a remote signer would take them for an attack. It is given the commit, which the block store does not yet have.
func (g *Guard) SignAhead(prevote *cmtproto.Vote, decided *types.ExtendedCommit) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := votePosition(prevote)
	if !at.after(g.policy.remembered) {
		return errPassed
	}
	if err := g.policy.permit(at); err != nil {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	g.beforeSigning(prevote.Height)
	if err := g.prepare(prevote.Height); err != nil {
		return err
	}
	g.signStateBackup.saveCommit(decided)
	if err := g.signVote(g.chainID, prevote); err != nil {
		return err
	}
	g.policy.ahead = at
	return nil
}

// CallKey is [Config.CallKey].
func (g *Guard) CallKey() crypto.PrivKey { return g.policy.voice.key }

// Warrant returns a remote signer's leave for the call key to speak for it. If there is none, the signer is asked though the guard
// be in doubt, which it would be for as long as the hold lasts: a grant at a decided height is never a double-sign.
func (g *Guard) Warrant(decided int64) (*changeover.HeartbeatKeyGrant, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	voice := &g.policy.voice
	if voice.warrant == nil {
		grant := &changeover.HeartbeatKeyGrant{Key: voice.key.PubKey().Bytes(), Height: decided, Time: time.Now().UTC()}
		if at := proposalPosition(grant.Proposal()); !at.after(g.policy.remembered) || !at.after(g.policy.forgotten) {
			return nil, errPassed
		}
		if err := g.signGrant(grant); err != nil {
			return nil, err
		}
		g.keepWarrant(grant)
	}
	return voice.warrant.grant(), nil
}

// StockPeerIsAt reports whether the node is one below a height at which it would go without a roll call, for a peer that runs no guard.
func (g *Guard) StockPeerIsAt(height int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stockPeerAbove && height == g.view.Height+1
}

func (j *policy) stockPeerAbove(v view, heard map[string]bulletin) bool {
	return v.UnguardedAbove || j.anyNeighbour(heard, func(b bulletin) bool { return b.Unguarded == v.Height+1 })
}

// votesNext is true of a validator of the next height. It must keep asking, since only one who asks is told of a neighbour's stock peers.
func (j *policy) votesNext(v view) bool {
	v.Validators = v.Next
	return j.votes(v)
}
