package lastblock

import (
	"errors"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/envelope"
	"example.org/changeover/x/changeover/types"
)

// Signer gives a validator's word.
type Signer struct {
	Address crypto.Address
	Guard   Guard
}

// Guard is what the hold needs of package signer's.
type Guard interface {
	AttestAfter(decided int64, text []byte) (types.Attestation, error)
	SignAhead(prevote *cmtproto.Vote, decided *cmttypes.ExtendedCommit, txs [][]byte) error
	Show(vote *cmtproto.Vote)
	SignedAt(height int64) bool
	WentOnAt(height int64) bool
	Prevoted(height int64, id cmttypes.BlockID) *cmttypes.PartSet
}

var errForgedReceipt = errors.New("no validator of the next set signed the receipt")

func (r *Receipt) signBytes(chainID string) []byte {
	return envelope.Receipt.Textf(chainID, "has block %d\n", r.Height)
}

func (s Signer) receipt(chainID string, height int64, next *cmttypes.ValidatorSet) (receipt *Receipt, err error) {
	receipt = &Receipt{Height: height, Validator: s.Address}
	signed, err := s.Guard.AttestAfter(height, receipt.signBytes(chainID))
	if err != nil {
		return nil, err
	}
	receipt.Signature, receipt.Grant = signed.Signature, signed.Grant
	return receipt, receipt.verify(chainID, next) // peers drop whoever sends a bad receipt
}

func (r *Receipt) verify(chainID string, next *cmttypes.ValidatorSet) error {
	_, validator := next.GetByAddress(r.Validator)
	if validator == nil {
		return errForgedReceipt
	}
	return envelope.Envelope{From: validator.PubKey, Text: r.signBytes(chainID), Signature: r.Signature, Delegation: envelope.ByGrant(chainID, r.Grant)}.Verify()
}
