package types

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// GrantBlocks is how long a grant lasts. A node renews its own with every heartbeat.
	GrantBlocks = 1000
	// grantLead lets in the heartbeat of a node that is a little ahead of this one.
	grantLead = 2
	// GrantRound follows every round that consensus can reach. One more would overflow.
	GrantRound = math.MaxInt32 - 1
)

// Proposal is what the consensus key signs to make a grant. A remote signer signs
// only votes and proposals, and a proposal can never be evidence against it.
// This one is harmless besides: it is for a height that is decided, in a round
// that nobody reaches, and of a hash that no block has. So the signer's
// high-water mark stays below everything that it will be asked to sign.
func (g *HeartbeatKeyGrant) Proposal() *cmtproto.Proposal {
	return harmlessProposal(fmt.Appendf(nil, "changeover delegation\nheartbeat key %X\n", g.Key), g.Height, g.Time)
}

func harmlessProposal(text []byte, height int64, at time.Time) *cmtproto.Proposal {
	hash := sha256.Sum256(text)
	return &cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: height, Round: GrantRound, PolRound: -1, Timestamp: at,
		BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
	}
}

// IsStandIn reports whether a proposal stands for a grant or a claim to a lease, and not for a block. No block has the hash of its own parts.
func IsStandIn(proposal *cmtproto.Proposal) bool {
	id := proposal.GetBlockID()
	return len(id.Hash) > 0 && bytes.Equal(id.Hash, id.PartSetHeader.Hash)
}

// Grantee returns the key that may sign a validator's heartbeats, in a block of the given height.
func (g *HeartbeatKeyGrant) Grantee(validator crypto.PubKey, chainID string, height int64) (crypto.PubKey, error) {
	if g.Height > height+grantLead || g.Height < height-GrantBlocks {
		return nil, ErrHeartbeatSignature.Wrapf("its grant dates from height %d, and the chain is at %d", g.Height, height)
	}
	if !validator.VerifySignature(cmttypes.ProposalSignBytes(chainID, g.Proposal()), g.Signature) {
		return nil, ErrHeartbeatSignature.Wrap("the validator did not sign its grant")
	}
	return ed25519.PubKey(g.Key), nil
}

func (g *HeartbeatKeyGrant) wellFormed() bool {
	return len(g.Key) == ed25519.PubKeySize && len(g.Signature) <= maxSignatureBytes
}
