package signer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	changeover "example.org/changeover/x/changeover/types"
)

// homeOf tells a home from any copy of it, by the birth of its p2p key's file. The secret keeps the name from pointing to a node.
func homeOf(nodeKeyFile string, nodeKey crypto.PrivKey) []byte {
	born := identity(nodeKeyFile)
	if born == "" {
		born = fmt.Sprint(changed(nodeKeyFile).UnixNano())
	}
	return homeNamed(nodeKey, born)
}

func homeNamed(nodeKey crypto.PrivKey, born string) []byte {
	name := sha256.Sum256(fmt.Appendf(nil, "changeover home\n%X\n%s\n", nodeKey.Bytes(), born))
	return name[:homeBytes]
}

// holderOf names a process that has just started.
func holderOf(home []byte) []byte {
	name := make([]byte, changeover.LeaseHolderSize)
	_, _ = rand.Read(name) // it never fails
	copy(name[:homeBytes], home)
	return name
}

// A claimant keeps the process's last claim to the lease.
type claimant struct {
	state func() changeover.LeaseState // nil if the chain has no leases
	last  *changeover.MsgLease
	// retryAt is the height from which a signer that has refused is asked again.
	retryAt int64
	// When the claim was last sent: at which height, and which tick.
	sentHeight int64
	sentAt     int
	outbox     chan []byte
	// trouble is why the signer or the mempool last refused a claim, or nil.
	trouble atomic.Pointer[error]

	// See [Guard.askSigner], which last asked from a position at a tick.
	votedSince func(height int64, round int32) (bool, error)
	askedFrom  Position
	askedAt    int
	unanswered error
}

func (g *Guard) readLease() {
	if g.claimant.state != nil {
		g.policy.noteLease(g.claimant.state())
		g.publish()
	}
}

// claim sends a claim, if one is due, and goes on sending it until it is in a block.
func (g *Guard) claim(decided int64) {
	j, c := g.policy, &g.claimant
	if !j.lease.due || j.lease.held() || !j.lease.OpenAt(decided) || j.claimWouldLinger(g.view) {
		return
	}
	if c.last == nil || !j.lease.OpenAt(c.last.Height) || decided > c.last.Height+changeover.LeaseClaimBlocks/2 {
		if c.last, c.sentHeight = g.signClaim(decided), 0; c.last == nil {
			return
		}
		if err := g.keepClaim(); err != nil {
			c.last = nil
			c.trouble.Store(&err)
			return
		}
	}
	if decided == c.sentHeight && j.age < c.sentAt+renewTicks {
		return
	}
	if tx, err := changeover.FreeTx(c.last); err == nil {
		select {
		case c.outbox <- tx:
			c.sentHeight, c.sentAt, j.lease.claimHeight = decided, j.age, c.last.Height
		default:
		}
	}
}

// signClaim returns nil if it must wait. A remote signer has room for one such signature between two heights, and its warrant comes first.
func (g *Guard) signClaim(decided int64) *changeover.MsgLease {
	j := g.policy
	claim := &changeover.MsgLease{Validator: sdk.AccAddress(j.address).String(), Holder: j.lease.self, Height: decided, Time: time.Now().UTC()}
	proposal := claim.Proposal()
	if !j.lease.remote {
		var err error
		if claim.Signature, err = j.voice.key.Sign(types.ProposalSignBytes(g.chainID, proposal)); err != nil {
			return nil
		}
		return claim
	}
	g.seekWarrantFor(forEvidence, decided)
	if j.voice.mute() || decided < g.claimant.retryAt || j.rule(forEvidence, proposalPosition(proposal)) != nil {
		return nil
	}
	if err := g.signStandIn(forEvidence, proposal, decided+1); err != nil {
		g.claimant.trouble.Store(&err)
		g.claimant.retryAt = decided + changeover.LeaseTerm
		return nil
	}
	claim.Time, claim.Signature = proposal.Timestamp, proposal.Signature
	return claim
}

// SendClaims puts the process's claims to its key's lease in the mempool, until ctx ends.
func (g *Guard) SendClaims(ctx context.Context, submit func(tx []byte) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case tx := <-g.claimant.outbox:
			if err := submit(tx); err == nil {
				g.claimant.trouble.Store(nil)
			} else if !errors.Is(err, changeover.ErrLease) { // as it is while an earlier claim waits
				g.claimant.trouble.Store(&err)
			}
		}
	}
}
