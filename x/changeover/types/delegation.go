package types

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// DelegationBlocks is how long a delegation lasts. A node renews its own with every heartbeat.
	DelegationBlocks = 1000
	// delegationLead lets in the heartbeat of a node that is a little ahead of this one.
	delegationLead = 2
	// delegationRound follows every round that consensus can reach. One more would overflow.
	delegationRound = math.MaxInt32 - 1
)

// Proposal is what the consensus key signs to delegate. A remote signer signs
// only votes and proposals, and a proposal can never be evidence against it.
// This one is harmless besides: it is for a height that is decided, in a round
// that nobody reaches, and of a hash that no block has. So the signer's
// high-water mark stays below everything that it will be asked to sign.
func (d *Delegation) Proposal() *cmtproto.Proposal {
	hash := sha256.Sum256(fmt.Appendf(nil, "changeover delegation\nheartbeat key %X\n", d.Key))
	return &cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: d.Height, Round: delegationRound, PolRound: -1, Timestamp: d.Time,
		BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
	}
}

// Delegate returns the key that may sign a validator's heartbeats, in a block of the given height.
func (d *Delegation) Delegate(validator crypto.PubKey, chainID string, height int64) (crypto.PubKey, error) {
	if d.Height > height+delegationLead || d.Height < height-DelegationBlocks {
		return nil, ErrHeartbeatSignature.Wrapf("its delegation dates from height %d, and the chain is at %d", d.Height, height)
	}
	if !validator.VerifySignature(cmttypes.ProposalSignBytes(chainID, d.Proposal()), d.Signature) {
		return nil, ErrHeartbeatSignature.Wrap("the validator did not sign its delegation")
	}
	return ed25519.PubKey(d.Key), nil
}

func (d *Delegation) wellFormed() bool {
	return len(d.Key) == ed25519.PubKeySize && len(d.Signature) <= maxSignatureBytes
}
