package signer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"
)

// A next validator holds the old set's last block back from its own consensus until others have it too. So it must
// be able to say that it has the block while its node, and so its guard, is still at that height.

var errVotedAhead = errors.New("this key has prevoted for nothing at the new set's first height, to say that it has the block before")

// SignAhead signs a prevote for nothing at the height after one that is decided. Consensus's own requests up to that vote are
// then refused here, since a remote signer would take them for an attack. It is given the commit, which the block store does not yet have.
// If an earlier life signed there, the prevote becomes that one. The block has not been executed, so its transactions are searched for a claim to the lease.
func (g *Guard) SignAhead(prevote *cmtproto.Vote, decided *types.ExtendedCommit, txs [][]byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.look()
	at := votePosition(prevote)
	for _, earlier := range g.held.earlier {
		if votePosition(earlier) == at && bytes.Equal(earlier.ValidatorAddress, prevote.ValidatorAddress) {
			prevote.BlockID, prevote.Timestamp, prevote.Signature = earlier.BlockID, earlier.Timestamp, earlier.Signature
			return nil
		}
	}
	if err := g.policy.rule(forVoteAhead, at); err != nil {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	if slices.ContainsFunc(txs, func(tx []byte) bool { return g.policy.isRivalsClaim(tx, prevote.Height-1) }) {
		return fmt.Errorf("%w: %w", errWithheld, errLeasedAway)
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

// isRivalsClaim reports whether a transaction in the block of a height may give the key's lease to another node.
func (j *policy) isRivalsClaim(tx []byte, height int64) bool {
	claim := changeover.LeaseClaimIn(tx)
	if claim == nil || j.lease.tenure.has(claim.Holder) {
		return false
	}
	return j.lease.OpenAt(claim.Height) && claim.CheckAge(height) == nil && claim.Verify(j.voice.pub, j.voice.chainID) == nil
}

// WentOnAt reports whether the key is known to have signed later than a height's first prevote. Its node had then committed the block before.
func (g *Guard) WentOnAt(height int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	first := Position{Height: height, Step: stepPrevote}
	return g.policy.remembered.after(first) || g.policy.lastLost.after(first)
}

// Show tells the guard of its key's vote that a hold is keeping from consensus, where the guard would have seen it.
func (g *Guard) Show(vote *cmtproto.Vote) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.policy.witness.seenSignatures.note(g.policy.voice.pub.Address(), voteProof(g.chainID, vote))
	g.policy.recall(g.view)
}

// listenAhead makes, for the next height, the argument by which a key signs where no quorum probe can be had. Peers that
// have been asked send that height's votes to the hold, as they would to consensus, and the hold asks for no vote if it has seen the key's.
// Nobody sends it a proposal, so the first round's proposer would have less to go by, and waits for the others.
func (j *policy) listenAhead(v view, heard map[string]bulletin) {
	next := view{Height: v.Height + 1, Heights: maps.Clone(v.Heights)}
	for name, height := range v.Heights {
		switch {
		case height == next.Height && !v.Asked[name]:
			delete(next.Heights, name)
		case height == v.Height && heard[name].Unguarded == next.Height: // it holds too, has asked, and passes on what it gets
			next.Heights[name] = next.Height
		}
	}
	j.behindStock = j.votesNext(v) && (v.UnguardedAbove || j.anyNeighbour(heard, func(b bulletin) bool { return b.Unguarded == next.Height }))
	level, allLevel := j.levelWithNeighbours(next)
	listens := j.behindStock && level && !j.needsOverrideAhead(v) && v.NextProposer != j.address && j.unconfirmed(next.Height) == nil
	j.noProbeAhead.keep(next.Height, listens, allLevel)
}

func (j *policy) listenedAhead(at Position) bool {
	return j.noProbeAhead.height == at.Height && j.noProbeAhead.lasted(graceTicks, unguardedTicks) && at.after(j.lastLost)
}

// needsOverrideAhead is true of a key that would need one at the next height, which its node may not reach until it has voted there.
func (j *policy) needsOverrideAhead(v view) bool {
	return j.behindStock && (j.lostStateLately(v.Height+1) || j.mayBeRestored(v))
}

// votesNext is true of a validator of the next height. It must keep asking, since only one who asks is told of a neighbour's stock peers.
func (j *policy) votesNext(v view) bool {
	v.Validators = v.Next
	return j.votes(v)
}
