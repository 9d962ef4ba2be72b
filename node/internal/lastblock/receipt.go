package lastblock

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// Signer gives a validator's word.
type Signer struct {
	Address crypto.Address
	// Key signs receipts. Unless it is the consensus key, it needs the guard's warrant.
	Key   crypto.PrivKey
	Guard Guard
}

// Guard is what the hold needs of package signer's.
type Guard interface {
	Warrant(decided int64) (*types.HeartbeatKeyGrant, error)
	SignAhead(prevote *cmtproto.Vote, decided *cmttypes.ExtendedCommit) error
	Show(vote *cmtproto.Vote)
	SignedAt(height int64) bool
	WentOnAt(height int64) bool
	Prevoted(height int64, id cmttypes.BlockID) *cmttypes.PartSet
}

var errForgedReceipt = errors.New("no validator of the next set signed the receipt")

// signBytes is text, so it can never be taken for a vote.
func (r *Receipt) signBytes(chainID string) []byte {
	return fmt.Appendf(nil, "changeover receipt\nchain %s\nhas block %d\n", chainID, r.Height)
}

func (s Signer) receipt(chainID string, height int64, next *cmttypes.ValidatorSet) (receipt *Receipt, err error) {
	receipt = &Receipt{Height: height, Validator: s.Address}
	if !bytes.Equal(s.Key.PubKey().Address(), s.Address) {
		if receipt.Grant, err = s.Guard.Warrant(height); err != nil {
			return nil, err
		}
	}
	if receipt.Signature, err = s.Key.Sign(receipt.signBytes(chainID)); err != nil {
		return nil, err
	}
	return receipt, receipt.verify(chainID, next) // peers drop whoever sends a bad receipt
}

func (r *Receipt) verify(chainID string, next *cmttypes.ValidatorSet) error {
	_, validator := next.GetByAddress(r.Validator)
	if validator == nil {
		return errForgedReceipt
	}
	return types.Attestation{Signature: r.Signature, Grant: r.Grant}.Verify(chainID, validator.PubKey, r.signBytes(chainID))
}
