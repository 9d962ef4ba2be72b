package lastblock

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// Signer signs a validator's receipts, with the key that signs its heartbeats.
type Signer struct {
	Address crypto.Address
	// Key is the consensus key, unless Grant is set.
	Key crypto.PrivKey
	// Grant returns the consensus key's leave for Key to sign, or nil if there is none yet.
	Grant func(to crypto.PubKey, decided int64) (*types.HeartbeatKeyGrant, error)
	// SignedAt, if set, reports whether the consensus key has signed at a height.
	SignedAt func(height int64) bool
}

var (
	errNoGrant       = errors.New("the remote signer has granted no heartbeat key yet")
	errForgedReceipt = errors.New("no validator of the next set signed the receipt")
)

// signBytes is text, so it can never be taken for a vote.
func (r *Receipt) signBytes(chainID string) []byte {
	return fmt.Appendf(nil, "changeover receipt\nchain %s\nhas block %d\n", chainID, r.Height)
}

func (s Signer) receipt(chainID string, height int64, next *cmttypes.ValidatorSet) (receipt *Receipt, err error) {
	receipt = &Receipt{Height: height, Validator: s.Address}
	if s.Grant != nil {
		if receipt.Grant, err = s.Grant(s.Key.PubKey(), height); receipt.Grant == nil {
			return nil, errors.Join(errNoGrant, err)
		}
	}
	if receipt.Signature, err = s.Key.Sign(receipt.signBytes(chainID)); err != nil {
		return nil, err
	}
	return receipt, receipt.verify(chainID, next) // a grant may be out of date, and peers drop whoever sends a bad receipt
}

func (r *Receipt) verify(chainID string, next *cmttypes.ValidatorSet) (err error) {
	_, validator := next.GetByAddress(r.Validator)
	if validator == nil {
		return errForgedReceipt
	}
	key := validator.PubKey
	if r.Grant != nil {
		if key, err = r.Grant.Grantee(key, chainID, r.Height); err != nil {
			return err
		}
	}
	if !key.VerifySignature(r.signBytes(chainID), r.Signature) {
		return errForgedReceipt
	}
	return nil
}
