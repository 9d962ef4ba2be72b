package types

import (
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// Each of these prefixes, in the module's store, is followed by a consensus address.
const (
	HeartbeatsPrefix = 4
	AwaitedPrefix    = 6
	LeasesPrefix     = 10
)

const (
	// LeaseHolderSize is the length of a holder's name.
	LeaseHolderSize = 32
	// LeaseTerm is how many blocks must pass before a lease can be claimed again. It bounds what a validator sends for nothing.
	LeaseTerm = 8
	// LeaseClaimBlocks is how long a claim is good for.
	LeaseClaimBlocks = 32
)

// LeaseState is what a node must know of its key after each block.
type LeaseState struct {
	Lease
	// Awaited and Counted are as in [QueryValidatorStatusResponse].
	Awaited, Counted bool
}

// ReadLeaseState costs three reads of the module's store, where a query would read the whole set.
func ReadLeaseState(get func(key []byte) []byte, address crypto.Address) LeaseState {
	read := func(prefix byte) []byte { return get(append([]byte{prefix}, address...)) }
	s := LeaseState{Awaited: read(AwaitedPrefix) != nil, Counted: read(HeartbeatsPrefix) != nil}
	if s.Unmarshal(read(LeasesPrefix)) != nil {
		s.Lease = Lease{Since: 1} // held by no process
	}
	return s
}

// OpenAt reports whether a claim that names a height may replace the lease. So none can that was made before it, or is played again.
func (l Lease) OpenAt(height int64) bool { return l.Since == 0 || height >= l.Since+LeaseTerm }

// Proposal is what the consensus key signs, for the reasons given at [HeartbeatKeyGrant.Proposal].
// No grantee may sign in its place, or the thief of a node's key could silence the validator.
func (m *MsgLease) Proposal() *cmtproto.Proposal {
	return harmlessProposal(fmt.Appendf(nil, "changeover lease\nholder %X\n", m.Holder), m.Height, m.Time)
}

// LeaseClaimIn returns a transaction's claim to a lease, valid or not, or nil if it is no such transaction.
func LeaseClaimIn(tx []byte) *MsgLease {
	if claim := new(MsgLease); readFree(tx, claim) {
		return claim
	}
	return nil
}

// CheckAge says why a claim is of no use in a block of the given height.
func (m *MsgLease) CheckAge(height int64) error {
	if m.Height > height+grantLead || m.Height < height-LeaseClaimBlocks {
		return ErrLease.Wrapf("it names height %d, and the chain is at %d", m.Height, height)
	}
	return nil
}

// Verify checks the signature.
func (m *MsgLease) Verify(key crypto.PubKey, chainID string) error {
	if !key.VerifySignature(cmttypes.ProposalSignBytes(chainID, m.Proposal()), m.Signature) {
		return ErrLease.Wrap("its validator did not sign it")
	}
	return nil
}

// ValidateBasic bounds every field, since nobody pays for a claim's size.
func (m *MsgLease) ValidateBasic() error {
	address, err := sdk.AccAddressFromBech32(m.Validator)
	switch {
	case err != nil || len(address) != crypto.AddressSize || address.String() != m.Validator:
		return ErrLease.Wrap("the validator is not a 20-byte address in lower-case bech32")
	case m.Height <= 0:
		return ErrLease.Wrapf("height %d", m.Height)
	case len(m.Holder) != LeaseHolderSize:
		return ErrLease.Wrapf("a holder of %d bytes", len(m.Holder))
	case len(m.Signature) == 0 || len(m.Signature) > maxSignatureBytes:
		return ErrLease.Wrapf("a signature of %d bytes", len(m.Signature))
	}
	return nil
}
