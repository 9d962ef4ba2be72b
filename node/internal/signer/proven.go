package signer

import (
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Reach is what the node has been shown of the chain beyond its own blocks. Validators that are restored together from
// snapshots agree on the past, and nothing on their disks says so. A later commit, from any peer or server, does.
type Reach struct {
	// Proven is the highest block that validators' signatures show the chain to have. A mere claim must never count.
	Proven int64
	// Commit, if set, is the one that proved it.
	Commit *types.Commit
	// Unasked is set while one of the node's servers has neither answered nor failed to, when asked for the commit of the undecided height.
	Unasked bool
	// Halted is set once the application has refused a block, as it does for an upgrade.
	Halted bool
}

var (
	errDecided = fmt.Errorf("%w: the chain is proven to have decided this height", errCatchingUp)
	errUnasked = fmt.Errorf("%w, and its rpc_servers how far the chain has come", errListening)
)

// decided says why the key must not sign at a height that the chain has passed.
//
// A node that is sure of its past may still sign at the proven height itself. A faulty validator can show a commit that
// it alone holds, and keep the block. The others would then all wait for it, when another round would decide it again.
func (j *policy) decided(height int64) error {
	if height < j.reach.Proven || height == j.reach.Proven && height > 0 && j.standing != sure && !j.overridden {
		return errDecided
	}
	return nil
}

// unconfirmed says why a node in doubt must not take a height for the one at which the chain waits.
func (j *policy) unconfirmed(height int64) error {
	if j.standing == doubting && j.reach.Unasked && j.decided(height) == nil {
		return errUnasked
	}
	return j.decided(height)
}

// provenPrecommits are those of a commit that keeps the key waiting, and whose block is late. Consensus can then
// decide with no new signature, if this node or a peer has the block. Nothing rests on them: consensus verifies every vote.
func (g *Guard) provenPrecommits(v view) []*cmtproto.Vote {
	commit := v.Reach.Commit
	g.held.proven.keep(v.Height, commit != nil && commit.Height == v.Height && v.Late && !v.Extended && !v.LastBlock && g.policy.votes(v) && g.policy.decided(v.Height) != nil, false)
	if g.held.proven.ticks != graceTicks {
		return nil
	}
	return precommitsOf(commit.WrappedExtendedCommit())
}
